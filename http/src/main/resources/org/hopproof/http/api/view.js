// @ts-check
// The URL fragment selects all that the page shows. Pasted text may hold link tokens, so it is kept only in the
// history entry, which survives a reload and is no part of the address.

import { createParameters } from "./dom.js";

/** @typedef {Record<string, string | number | null | undefined>} Fields */

/** @returns {Record<string, string | undefined>} */
export const readView = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** @returns {string | null} */
export const readPastedText = () => history.state;

/** Returns the fragment of the current view with `fields` replaced. @param {Fields} fields */
export const formatFragment = (fields) => `#${createParameters({ ...readView(), ...fields })}`;

/** Adds a history entry and shows it. @param {Fields} fields @param {string | null} pastedText */
export function pushView(fields, pastedText = readPastedText()) {
  history.pushState(pastedText, "", formatFragment(fields));
  dispatchEvent(new PopStateEvent("popstate"));
}

/** Corrects the address of what is already shown. @param {Fields} fields */
export function replaceView(fields) {
  history.replaceState(readPastedText(), "", formatFragment(fields));
}

/** Returns the fields that select `route`, without its prepends. @param {Route} route */
export function createRouteFields({ as_path, neighbor_role, neighbor_asn }) {
  return { path: as_path.filter((asn, index) => asn !== as_path[index - 1]).join(" "), role: neighbor_role, neighbor_asn };
}
