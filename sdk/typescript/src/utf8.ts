// Some engines have no TextEncoder or TextDecoder. The language's own functions for URIs speak UTF-8 too.

const REPLACEMENT = "\ufffd";
const LONE_SURROGATES = /[\ud800-\udfff]/gu;

export function encode(text: string): Uint8Array {
  const escaped = encodeURIComponent(text.replace(LONE_SURROGATES, REPLACEMENT));
  const byteOf = (it: string) => (it.length > 1 ? parseInt(it.slice(1), 16) : it.charCodeAt(0));
  return Uint8Array.from(escaped.match(/%..|./g) ?? [], byteOf);
}

/** Of bytes that are not UTF-8, only those of ASCII are kept. */
export function decode(bytes: Uint8Array): string {
  const spell = (each: (byte: number) => string) => Array.from(bytes, each).join("");
  try {
    return decodeURIComponent(spell((it) => `%${it.toString(16).padStart(2, "0")}`));
  } catch {
    return spell((it) => (it < 0x80 ? String.fromCharCode(it) : REPLACEMENT));
  }
}
