// @ts-check

import { getMessage, requestHost, requestNetwork } from "./api.js";
import { appendElement, formatLabel, formatSentence, getElement, renderList, renderRows, setText } from "./dom.js";

/** @typedef {{address: string, mode: string, leak_count: number, exempt_count: number, unrouted_prefix_count: number}} RouterCounts */
/** @typedef {{mode: string, exemptions: Record<string, any>[], routers: RouterCounts[]}} Enforcement */

/** Returns whether the change was saved. @param {Session} session @param {string} method @param {string} path @param {object} [body] */
async function sendChange(session, method, path, body) {
  try {
    renderEnforcement(session, await requestHost(session, `v1/networks/${session.asn}/enforcement/${path}`, JSON.stringify(body), method));
    setText(getElement("enforcement-error"), "");
    return true;
  } catch (error) {
    setText(getElement("enforcement-error"), formatSentence(getMessage(error)));
    return false;
  }
}

/** @param {Session} session @param {Enforcement} report */
function renderEnforcement(session, report) {
  const isOperator = session.access === "operator";
  const otherMode = report.mode === "enforce" ? "report_only" : "enforce";
  setText(getElement("enforcement-mode"), formatLabel(report.mode));
  setText(getElement("switch-mode"), `Switch to ${formatLabel(otherMode)}`);
  getElement("switch-mode").onclick = () => confirm(`Switch every router to ${formatLabel(otherMode)}?`) && sendChange(session, "PUT", "mode", { mode: otherMode });
  getElement("enforcement-controls").hidden = !isOperator;
  renderRows(
    "enforcement-status",
    report.routers.map((router) => [
      router.address,
      `${formatLabel(router.mode)}; leaks: ${router.leak_count}, exempt: ${router.exempt_count}, prefixes with no other route: ${router.unrouted_prefix_count}`,
    ]),
  );
  const list = getElement("exemptions");
  renderList(list, report.exemptions, (exemption) => JSON.stringify([session.asn, isOperator, exemption]), (exemption) => {
    const item = appendElement(list, "li");
    const fields = ["prefix", "max_length", "origin", "neighbor", "leaker", "expires"].filter((field) => exemption[field]);
    appendElement(item, "span", `${fields.map((field) => `${formatLabel(field)} ${exemption[field]}`).join(", ")}: ${exemption.comment} `);
    if (isOperator) {
      appendElement(item, "button", "Remove", "secondary").onclick = () => sendChange(session, "DELETE", `exemptions?id=${exemption.id}`);
    }
    return item;
  });
  const form = /** @type {HTMLFormElement} */ (getElement("exemption-form"));
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (await sendChange(session, "POST", "exemptions", Object.fromEntries([...new FormData(form)].filter(([, value]) => String(value).trim())))) {
      form.reset();
    }
  };
}

/** Returns the function that shows the settings. @param {Session} session */
export async function loadEnforcement(session) {
  try {
    const report = await requestNetwork(session, "enforcement");
    return () => renderEnforcement(session, report);
  } catch (error) {
    return () => setText(getElement("enforcement-mode"), getMessage(error));
  }
}
