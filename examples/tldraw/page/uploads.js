import { uniqueId } from "tldraw";

const PART_BYTES = 1024 * 1024;
const ATTEMPTS = 15;

/** A drawing names no edge, since its viewers may use different ones. */
const PREFIX = "asset:upload/";

/** Keeps each of a drawing's files in an object of its own. */
export function uploadsAt(edge) {
  const urlOf = (name) => `${edge}/v1/http/upload/${encodeURIComponent(name)}`;
  return {
    async upload(_asset, file) {
      const name = uniqueId();
      for (let part = 0; part * PART_BYTES < file.size; part++) {
        await put(`${urlOf(name)}/${part}`, file.slice(part * PART_BYTES, (part + 1) * PART_BYTES, file.type));
      }
      return { src: PREFIX + name };
    },
    resolve: ({ props: { src } }) => (src?.startsWith(PREFIX) ? `${urlOf(src.slice(PREFIX.length))}/` : src),
  };
}

/** It does no harm to put a part twice, so this tries again through a failover. */
async function put(url, body) {
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(url, { method: "PUT", body }).catch(() => undefined);
    if (response?.ok) {
      return;
    }
    if (attempt === ATTEMPTS || (response?.status < 500 && response.status !== 429)) {
      throw new Error(`cannot upload the file: ${response ? await response.text() : "no answer"}`);
    }
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}
