// Numbers as people read them, and elements to put them in.

/** @param {number} n */
export const count = (n) => Math.round(n).toLocaleString("en");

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
