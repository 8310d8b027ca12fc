// @ts-check
// Draws a result from the origin on the left to the verifier on the right, each provider above its customer.

const BASE_HOP_WIDTH = 162;
const DIGIT_WIDTH = 8.5;
const LEVEL_HEIGHT = 70;
const MARGIN_X = 66;
const MARGIN_TOP = 48;
const LINE_HEIGHT = 18;
const MIN_SCALE = 0.75;

/** @typedef {{x: number, y: number}} Point */

/** @type {Record<string, number>} */
const LEVEL_STEPS = { up: 1, down: -1 };

/** @type {Record<string, string>} */
const ANSWER_LABELS = { provider: "is my provider", not_provider: "is not my provider", peer: "is my peer" };

/** @type {Record<string, string>} */
const HOP_LABELS = {
  up: "up to a provider",
  down: "down to a customer",
  peer: "across a peering",
  unlisted: "no listed relation",
  unproven: "unproven",
};

/** Returns what each end of `hop` says about the other, and where it says so. @param {Hop} hop */
export function listCitations(hop) {
  return [...hop.citations, ...(hop.aspa_citations ?? [])].map(({ asn, epoch, answer }) => ({
    claim: `AS${asn === hop.from ? hop.to : hop.from} ${ANSWER_LABELS[answer]}`,
    source: `AS${asn}, ${epoch === undefined ? "public ASPA" : `epoch ${epoch}`}`,
  }));
}

/** @param {Element} parent @param {string} tagName @param {Record<string, string | number>} attributes */
function appendShape(parent, tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.textContent = text;
  return parent.appendChild(shape);
}

/** @param {Hop[]} hops @param {number} hopWidth */
function computePoints(hops, hopWidth) {
  const levels = [0];
  hops.forEach((hop, index) => levels.push(levels[index] + (LEVEL_STEPS[hop.type] ?? 0)));
  const topLevel = Math.max(...levels);
  return levels.map((level, index) => ({
    x: MARGIN_X + index * hopWidth,
    y: MARGIN_TOP + (topLevel - level) * LEVEL_HEIGHT,
  }));
}

/** @param {Element} svg @param {Hop} hop @param {Point} from @param {Point} to @param {number} labelY @param {boolean} isLeak */
function drawHop(svg, hop, from, to, labelY, isLeak) {
  const group = appendShape(svg, "g", { class: `hop ${hop.type}${isLeak ? " leak" : ""}` });
  const x = (from.x + to.x) / 2;
  const y = (from.y + to.y) / 2;
  const degrees = (Math.atan2(to.y - from.y, to.x - from.x) * 180) / Math.PI;
  appendShape(group, "line", { class: "guide", x1: x, y1: y, x2: x, y2: labelY - LINE_HEIGHT });
  appendShape(group, "line", { class: "link", x1: from.x, y1: from.y, x2: to.x, y2: to.y });
  appendShape(group, "path", { class: "arrow", d: "M-8 -8 10 0-8 8z", transform: `translate(${x} ${y}) rotate(${degrees})` });
  appendShape(group, "text", { class: "type", x, y: labelY }, (isLeak ? "leak: " : "") + HOP_LABELS[hop.type]);
  listCitations(hop).forEach(({ claim, source }, index) => {
    const lineY = labelY + (2 * index + 1) * LINE_HEIGHT;
    appendShape(group, "text", { class: "answer", x, y: lineY }, claim);
    appendShape(group, "text", { class: "citation", x, y: lineY + LINE_HEIGHT - 3 }, source);
  });
}

/** @param {Element} svg @param {number} asn @param {Point} point @param {string} caption @param {boolean} isLeaker */
function drawNetwork(svg, asn, point, caption, isLeaker) {
  const group = appendShape(svg, "g", { class: isLeaker ? "network leaker" : "network" });
  const name = `AS${asn}`;
  const width = 22 + DIGIT_WIDTH * name.length;
  appendShape(group, "rect", { x: point.x - width / 2, y: point.y - 15, width, height: 30, rx: 15 });
  appendShape(group, "text", { class: "name", x: point.x, y: point.y + 5 }, name);
  appendShape(group, "text", { class: "caption", x: point.x, y: point.y - 23 }, isLeaker ? "leaker" : caption);
}

/**
 * Replaces the content of `container`, which must be visible, with the drawing of `result`, scrolled to the first leaker.
 *
 * @param {HTMLElement} container
 * @param {Result} result
 * @param {number} verifierAsn
 */
export function drawRamps(container, result, verifierAsn) {
  container.replaceChildren();
  const { hops, leak_hops: leakHops = [] } = result;
  if (hops.length === 0) {
    return;
  }
  const asns = [hops[0].from, ...hops.map((hop) => hop.to)];
  const hopWidth = BASE_HOP_WIDTH + DIGIT_WIDTH * String(Math.max(...asns)).length;
  const points = computePoints(hops, hopWidth);
  const labelY = Math.max(...points.map((point) => point.y)) + 46;
  const width = 2 * MARGIN_X + hops.length * hopWidth;
  const height = labelY + 2 * LINE_HEIGHT * Math.max(...hops.map((hop) => listCitations(hop).length)) + 6;
  const scale = Math.max(MIN_SCALE, Math.min(1, container.clientWidth / width));
  const svg = appendShape(container, "svg", {
    viewBox: `0 0 ${width} ${height}`,
    width: Math.floor(width * scale),
    height: Math.ceil(height * scale),
  });
  hops.forEach((hop, index) => drawHop(svg, hop, points[index], points[index + 1], labelY, leakHops.includes(index)));
  asns.forEach((asn, index) => {
    const lastCaption = asn === verifierAsn ? "this network" : "last network";
    const caption = index === 0 ? "origin" : index === hops.length ? lastCaption : "";
    drawNetwork(svg, asn, points[index], caption, leakHops.includes(index));
  });
  if (leakHops.length > 0) {
    container.scrollLeft = points[leakHops[0]].x * scale - container.clientWidth / 2;
  }
}
