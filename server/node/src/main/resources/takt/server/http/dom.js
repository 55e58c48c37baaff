// Redraws the page in place, so that what a person has clicked, focused, opened or selected stays.

/** @import { Child } from './charts.js' */

/** @param {string} id one that status.html has */
export const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {Node | null} */
let pressed = null;
addEventListener('pointerdown', (event) => {
  pressed = /** @type {Node} */ (event.target);
});
for (const end of ['pointerup', 'pointercancel', 'blur']) {
  addEventListener(end, () => {
    pressed = null;
  });
}

/** The parts whose rows move as new ones come. They tell of the past, so they stay true while they are held. */
const HISTORIES = ['late', 'rejects', 'events'];

/** @param {Node} node */
function isSelected(node) {
  const selection = getSelection();
  return selection !== null && !selection.isCollapsed && selection.containsNode(node, true);
}

/** @param {HTMLElement} area */
const isInUse = (area) =>
  area.contains(pressed) ||
  (HISTORIES.includes(area.id) && (isSelected(area) || area.querySelector('details[open]') !== null));

/** @param {Node} text */
const wordsOf = (text) => text.nodeValue?.replace(/[\d,.]+/g, '');

/** @type {(old: Node, wanted: Node[]) => void} */
function patchChildren(old, wanted) {
  wanted.forEach((fresh, index) => {
    const present = old.childNodes[index];
    if (!present) {
      old.appendChild(fresh);
    } else if (present.nodeName !== fresh.nodeName) {
      old.replaceChild(fresh, present);
    } else if (!present.isEqualNode(fresh)) {
      patch(present, fresh);
    }
  });
  while (old.childNodes.length > wanted.length) {
    old.lastChild?.remove();
  }
}

/** @type {(old: Node, fresh: Node) => void} */
function patch(old, fresh) {
  if (!(old instanceof Element && fresh instanceof Element)) {
    // A selected figure stands still, and is marked. Words always change.
    if (isSelected(old) && wordsOf(old) === wordsOf(fresh)) {
      old.parentElement?.classList.add('held');
    } else {
      old.nodeValue = fresh.nodeValue;
    }
    return;
  }
  for (const name of old.getAttributeNames().filter((each) => !fresh.hasAttribute(each))) {
    old.removeAttribute(name);
  }
  for (const { name, value } of Array.from(fresh.attributes)) {
    old.setAttribute(name, value);
  }
  patchChildren(old, Array.from(fresh.childNodes));
}

/**
 * Empties parts, even if they are in use.
 * @param {string[]} ids
 */
export function clear(ids) {
  for (const id of ids) {
    part(id).replaceChildren();
  }
}

/**
 * Gives a part its content, unless it is in use. It is then marked as held.
 * @type {(id: string, ...children: Child[]) => void}
 */
export function show(id, ...children) {
  const area = part(id);
  if (!area.classList.toggle('held', area.hasChildNodes() && isInUse(area))) {
    patchChildren(
      area,
      children.filter((child) => child !== '').map((child) => (typeof child === 'string' ? new Text(child) : child)),
    );
  }
}
