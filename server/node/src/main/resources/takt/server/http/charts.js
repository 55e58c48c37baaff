// Builds elements and the timeline. Text reaches the page only as text nodes and attribute values.

/** @import { Batch, Happening } from './answers' */
/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {Node | string} Child */
/** @typedef {(tag: string, attributes?: Attributes, ...children: Child[]) => Element} Builder */

const SVG = 'http://www.w3.org/2000/svg';
const LEFT = 96;
const LATE_MS = 300;
const RATE_BUCKETS = 60;
/** @type {[name: string, kinds: string[]][]} */
const LANES = [
  ['Groups', ['group']],
  ['Checkpoints', ['checkpoint']],
  ['Recoveries', ['recovery', 'move', 'leader']],
];

/** @type {(node: Element, attributes: Attributes, children: Child[]) => Element} */
function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    node.setAttribute(name, String(value));
  }
  node.append(...children);
  return node;
}

/** @type {Builder} */
export const element = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {Builder} */
const shape = (tag, attributes = {}, ...children) => fill(document.createElementNS(SVG, tag), attributes, children);

export const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 }).format;

/** @param {number} unixMs */
export const clock = (unixMs) => new Date(unixMs).toLocaleTimeString('en-GB');

/** @param {Batch} batch */
export const isEmpty = (batch) => batch.records === 0 && /^0+$/.test(batch.digest);

/** @param {Batch} batch */
export const delayMs = (batch) => Math.max(0, batch.committed_at_ms - batch.closed_at_ms);

/** @param {Batch} batch */
export const isLate = (batch) => !isEmpty(batch) && delayMs(batch) > LATE_MS;

/**
 * The next of 1, 2, 5, 10, 20 and so on.
 * @param {number} value
 */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return power * ([1, 2, 5].find((step) => step * power >= value) ?? 10);
}

/** @type {(kind: string, x: number, y: number, width: number, height: number, tip: string) => Element} */
const bar = (kind, x, y, width, height, tip) =>
  shape('rect', { class: kind, x, y, width, height }, shape('title', {}, tip));

/** @type {(x: number, y: number, text: string, attributes?: Attributes) => Element} */
const label = (x, y, text, attributes = {}) => shape('text', { x, y, ...attributes }, text);

/**
 * A bar chart.
 * @param {string} title
 * @param {string} unit
 * @param {{x: number, width: number, value: number, kind: string, tip: string}[]} items
 * @param {number} top
 * @param {number} height
 * @param {number} right
 */
function plot(title, unit, items, top, height, right) {
  const limit = roundUp(Math.max(...items.map((item) => item.value)));
  /** @param {number} value */
  const y = (value) => top + height * (1 - value / limit);
  return [
    label(LEFT, top - 7, title, { class: 'title' }),
    ...[0, limit / 2, limit].flatMap((value) => [
      shape('line', { class: 'rule', x1: LEFT, x2: right, y1: y(value), y2: y(value) }),
      label(LEFT - 8, y(value) + 4, compact(value) + unit, { 'text-anchor': 'end' }),
    ]),
    ...items.map((item) => bar(item.kind, item.x, y(item.value), item.width, y(0) - y(item.value), item.tip)),
  ];
}

/**
 * Records a second, over equal numbers of batches.
 * @param {Batch[]} batches
 * @param {(ms: number) => number} x
 * @param {number} startMs
 */
function rates(batches, x, startMs) {
  const size = Math.ceil(batches.length / RATE_BUCKETS);
  /** @type {{x: number, width: number, value: number}[]} */
  const items = [];
  let fromMs = startMs;
  let records = 0;
  batches.forEach((batch, index) => {
    records += batch.records;
    const full = (index + 1) % size === 0 || index === batches.length - 1;
    if (full && batch.closed_at_ms > fromMs) {
      const value = (records * 1000) / (batch.closed_at_ms - fromMs);
      items.push({ x: x(fromMs), width: x(batch.closed_at_ms) - x(fromMs), value });
      fromMs = batch.closed_at_ms;
      records = 0;
    }
  });
  return items;
}

/**
 * The batches' delays, the input rate and the events, over one axis of time.
 * @param {Batch[]} batches at least one
 * @param {Happening[]} events
 * @param {number} width
 */
export function timeline(batches, events, width) {
  const right = width - 8;
  const last = batches[batches.length - 1];
  const endMs = Math.max(...batches.map((batch) => batch.closed_at_ms));
  const stepMs = Math.max(1, (endMs - batches[0].closed_at_ms) / Math.max(1, batches.length - 1));
  const startMs = batches[0].closed_at_ms - stepMs;
  /** @param {number} ms */
  const x = (ms) => LEFT + ((right - LEFT) * (ms - startMs)) / (endMs - startMs);
  const slot = Math.max(1, x(startMs + stepMs) - LEFT);

  const delays = batches.map((batch) => ({
    x: x(batch.closed_at_ms) - slot,
    width: slot > 4 ? slot - 1 : slot,
    value: isEmpty(batch) ? 0 : delayMs(batch),
    kind: isLate(batch) ? 'late' : 'batch',
    tip:
      `Batch ${batch.batch}: ${batch.records} records in ${delayMs(batch)} ms. ` +
      `Longest step, ${batch.longest_step_ms} ms: ${batch.longest_step}`,
  }));
  const input = rates(batches, x, startMs).map((item) => ({
    ...item,
    kind: 'rate',
    tip: `${compact(item.value)} records a second`,
  }));
  const lanes = LANES.flatMap(([name, kinds], lane) => {
    const y = 226 + 18 * lane;
    return [
      label(LEFT - 8, y + 4, name, { 'text-anchor': 'end' }),
      shape('line', { class: 'rule', x1: LEFT, x2: right, y1: y, y2: y }),
      ...events
        .filter((event) => kinds.includes(event.kind) && event.at_ms >= startMs && event.at_ms <= endMs)
        .map((event) => bar(event.kind, x(event.at_ms) - 2, y - 6, 4, 12, event.text)),
    ];
  });
  const ticks = ['start', 'middle', 'middle', 'middle', 'end'].map((anchor, index) => {
    const ms = startMs + ((endMs - startMs) * index) / 4;
    return label(x(ms), 286, clock(ms), { 'text-anchor': anchor });
  });
  return shape(
    'svg',
    { viewBox: `0 0 ${width} 292`, role: 'img', 'aria-label': 'Timeline of the latest batches' },
    ...plot(`From close to commit, batches ${batches[0].batch} to ${last.batch}`, ' ms', delays, 22, 100, right),
    ...plot('Input records', '/s', input, 152, 54, right),
    ...lanes,
    ...ticks,
  );
}
