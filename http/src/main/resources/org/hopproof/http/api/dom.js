// @ts-check
// Text from the node or the user is always set with textContent.

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @param {Element} parent @param {string} selector */
export const getChild = (parent, selector) => /** @type {HTMLElement} */ (parent.querySelector(selector));

/** @param {number} count */
export const formatCount = (count) => count.toLocaleString("en-US");

/** @param {number} count @param {string} singular */
export const formatAmount = (count, singular, plural = singular + "s") =>
  `${formatCount(count)} ${count === 1 ? singular : plural}`;

/** @param {string} label */
export const formatLabel = (label) => label.replaceAll("_", " ");

/** @param {number[]} asns */
export const formatAsns = (asns) => asns.map((asn) => `AS${asn}`).join(", ");

/** @param {string} time in RFC 3339 form, UTC */
export const formatTime = (time) => time.slice(0, 19).replace("T", " ");

/** Capitalizes a clause, unless it starts with a field name. @param {string} clause */
export const formatSentence = (clause) =>
  clause.replace(/^[a-z](?=[a-z]*\s)/, (letter) => letter.toUpperCase()).replace(/\.?$/, ".");

/** Returns the parameters that have a value. @param {Record<string, string | number | null | undefined>} fields */
export function createParameters(fields) {
  return new URLSearchParams(Object.entries(fields).flatMap(([name, value]) => (value ? [[name, String(value)]] : [])));
}

/** @param {Element} parent @param {string} tagName */
export function appendElement(parent, tagName, text = "", className = "") {
  const element = parent.appendChild(document.createElement(tagName));
  element.textContent = text;
  element.className = className;
  return element;
}

/** Leaves an unchanged element alone, which keeps a selection in it. @param {Element} element @param {string} text */
export function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * Makes the children of `parent` show `items`. The element of an item that stays is kept, with its focus and state.
 *
 * @template T
 * @param {Element} parent
 * @param {T[]} items
 * @param {(item: T) => string} getKey
 * @param {(item: T) => HTMLElement} createChild appends the element of a new item to `parent`
 * @param {(child: HTMLElement, item: T) => void} [updateChild]
 */
export function renderList(parent, items, getKey, createChild, updateChild) {
  const itemsByKey = new Map(items.map((item) => [getKey(item), item]));
  const children = /** @type {HTMLElement[]} */ ([...parent.children]);
  const childrenByKey = new Map(children.map((child) => [child.dataset.key, child]));
  children.filter((child) => !itemsByKey.has(child.dataset.key ?? "")).forEach((child) => child.remove());
  [...itemsByKey].forEach(([key, item], index) => {
    const child = childrenByKey.get(key) ?? createChild(item);
    child.dataset.key = key;
    updateChild?.(child, item);
    if (parent.children[index] !== child) {
      parent.insertBefore(child, parent.children[index]);
    }
  });
}

/** Fills a definition list. @param {string} id @param {Row[]} rows */
export function renderRows(id, rows) {
  const list = getElement(id);
  renderList(
    list,
    rows,
    ([name]) => name,
    ([name]) => {
      const row = appendElement(list, "div");
      appendElement(row, "dt", name);
      appendElement(row, "dd");
      return row;
    },
    (row, [, value, className = ""]) => {
      setText(getChild(row, "dd"), value);
      getChild(row, "dd").className = className;
    },
  );
}
