// Numbers as people read them, and elements to put them in.

/** @param {number} n */
export const count = (n) => Math.round(n).toLocaleString("en");

/**
 * An id as someone typed or pasted it, such as `8,000,001` or `Avatar 7`. A blank is 0, and what is no id
 * is undefined. A point may mark a fraction, so it never groups digits.
 * @param {string} typed
 */
export function readId(typed) {
  if (!typed.trim()) return 0;
  const digits = typed.trim().match(/^(?:[a-z]+\s+)?#?(\d+|\d{1,3}(?:[,_'\s]\d{3})+)$/i)?.[1];
  const id = Number(digits?.replace(/\D/g, ""));
  return Number.isSafeInteger(id) && id > 0 ? id : undefined;
}

/** @param {number} n @param {string} noun */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} mm */
export function length(mm) {
  const [amount, unit] =
    mm < 1000 ? [mm / 10, "cm"] : mm < 1e6 ? [mm / 1e3, "m"] : [mm / 1e6, "km"];
  return `${Number(amount.toPrecision(3))} ${unit}`;
}

/** @param {import("./meridian.js").Place} a @param {import("./meridian.js").Place} b */
export const distance = (a, b) => Math.hypot(a.x - b.x, a.y - b.y, a.z - b.z);

/**
 * Text is never parsed as HTML, so no name can inject anything.
 * @param {string} kind A tag and its classes, as in `li.row.bad`.
 * @param {(Node | string)[]} children
 */
export function element(kind, ...children) {
  const [tag = "", ...classes] = kind.split(".");
  const made = document.createElement(tag);
  made.className = classes.join(" ");
  made.append(...children);
  return made;
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLInputElement} */ (document.getElementById(id));
