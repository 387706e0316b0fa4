/**
 * Makes an idempotency key. It is a UUIDv7, which carries the time, so that the cluster can
 * usually tell that the key is new without looking it up.
 */
export function newKey(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  const random = randomKey();
  const variant = (8 + (parseInt(random.charAt(3), 16) & 3)).toString(16);
  const tail = `7${random.slice(0, 3)}-${variant}${random.slice(4, 7)}-${random.slice(7, 19)}`;
  return `${time.slice(0, 8)}-${time.slice(8)}-${tail}`;
}

/** Makes a key that carries no time, and so works however wrong this machine's clock is. */
export function randomKey(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
