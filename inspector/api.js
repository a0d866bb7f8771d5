// Asking servers, with the operator's token.

const PATIENCE_MS = 3000;

/** A server has turned the token down. */
export class Refusal extends Error {}

/**
 * The token in what was pasted, which may be quoted, wrapped, or a whole header or address.
 * @param {string} pasted
 */
export function tokenIn(pasted) {
  const token = pasted.replace(/^.*(#|\bBearer\s)/is, "").replace(/[\s\u200b"'`‘’“”]/g, "");
  if (/^[!-~]*$/.test(token)) return token;
  throw new Refusal("that has characters which no token has; copy the whole token again");
}

export class Api {
  #token;

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  /** @param {string} origin @param {string} question */
  async ask(origin, question) {
    const response = await fetch(`${origin}/inspector/api/${question}`, {
      headers: { authorization: `Bearer ${this.#token}` },
      signal: AbortSignal.timeout(PATIENCE_MS),
    }).catch(() => {
      throw new Error(`${origin} doesn't answer; check that its server is running`);
    });
    if (response.ok) return response;
    const Problem = response.status === 401 || response.status === 403 ? Refusal : Error;
    throw new Problem(await response.text());
  }
}

/**
 * Runs `work` until it returns false, and never twice at once: a slow server is asked less often.
 * A hidden page asks nothing.
 * @param {number} intervalMs @param {() => Promise<boolean | void>} work
 */
export async function repeat(intervalMs, work) {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, intervalMs));
    if (!document.hidden && (await work()) === false) return;
    await interval;
  }
}
