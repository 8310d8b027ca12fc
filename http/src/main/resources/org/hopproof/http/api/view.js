// @ts-check
// The URL fragment selects all that the page shows. Submitted text may hold link tokens, so it is stored with the
// session. A history entry has only its id, which survives a reload and is no part of the address.

import { createParameters } from "./dom.js";
import { loadSubmission } from "./session.js";

/** @typedef {Record<string, string | number | null | undefined>} Fields */

/** @returns {Record<string, string | undefined>} */
export const readView = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

export const readSubmission = () => loadSubmission(history.state);

/** Returns the fragment of the current view with `fields` replaced. @param {Fields} fields */
export const formatFragment = (fields) => `#${createParameters({ ...readView(), ...fields })}`;

/** Adds a history entry and shows it. @param {Fields} fields @param {string | null} submissionId */
export function pushView(fields, submissionId = history.state) {
  history.pushState(submissionId, "", formatFragment(fields));
  dispatchEvent(new PopStateEvent("popstate"));
}

/** Corrects the address of what is already shown. @param {Fields} fields */
export function replaceView(fields) {
  history.replaceState(history.state, "", formatFragment(fields));
}

export function clearView() {
  history.replaceState(null, "", location.pathname);
}

/** Returns the fields that select `route`, without its prepends. @param {Route} route */
export function createRouteFields({ as_path, neighbor_role, neighbor_asn }) {
  return { path: as_path.filter((asn, index) => asn !== as_path[index - 1]).join(" "), role: neighbor_role, neighbor_asn };
}
