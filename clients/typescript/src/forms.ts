/**
 * A request's body and its type. `Request` draws a random boundary for a `FormData`, which would make
 * a repeat under the same key look like another request. Here equal forms get equal bytes.
 */
export async function repeatableForm(request: Request): Promise<Blob> {
  const bytes = await request.arrayBuffer();
  const type = request.headers.get("content-type") ?? "";
  const drawn = /^multipart\/form-data; ?boundary=(.+)$/.exec(type)?.[1];
  if (drawn === undefined) {
    return new Blob([bytes], { type });
  }
  // This encoding has one character for each byte, so positions in the text are those in the bytes.
  const text = new TextDecoder("latin1").decode(bytes);
  const boundary = boundaryNotIn(text);
  const parts: (ArrayBuffer | string)[] = [];
  let from = 0;
  for (const { length } of text.split(drawn)) {
    parts.push(boundary, bytes.slice(from, from + length));
    from += length + drawn.length;
  }
  return new Blob(parts.slice(1), { type: `multipart/form-data; boundary=${boundary}` });
}

function boundaryNotIn(text: string): string {
  const taken = new Set(text.match(/tenure-\d+-form/g));
  let number = 0;
  while (taken.has(`tenure-${number}-form`)) {
    number++;
  }
  return `tenure-${number}-form`;
}
