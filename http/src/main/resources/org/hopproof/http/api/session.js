// @ts-check
// The credential is kept in sessionStorage only.

import { requestNetwork } from "./api.js";

const STORAGE_KEY = "session";

/** Returns the number in a form such as 64500, AS64500 or 1.10, or NaN. @param {string} text */
export function parseAsn(text) {
  const match = /^(?:ASN?\s*)?(\d+)(?:\.(\d+))?$/i.exec(text.trim());
  return match === null ? NaN : match[2] === undefined ? Number(match[1]) : Number(match[1]) * 65536 + Number(match[2]);
}

/** Removes the label and the quotes with which a credential is printed or pasted. @param {string} text */
function parseCredential(text) {
  const credential = text.replace(/^\W*(?:credential\W*[:=]|(?:authorization:)?\s*bearer\s)/i, "").replace(/^\W+|\W+$/g, "");
  if (credential === "") {
    throw new Error("enter the credential");
  }
  if (!/^[!-~]{1,200}$/.test(credential)) {
    throw new Error("a credential is one word of letters, digits and underscores; paste only that word");
  }
  return credential;
}

/** @returns {Session | null} */
export function loadSession() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null");
}

export function clearSession() {
  sessionStorage.removeItem(STORAGE_KEY);
}

/** Checks the credential with the node, and stores it. @param {string} networkText @param {string} credentialText */
export async function createSession(networkText, credentialText) {
  const asn = parseAsn(networkText);
  if (!(asn >= 1 && asn <= 0xffffffff)) {
    throw new Error(asn === 0 ? "AS0 is reserved and names no network" : "enter the network's AS number, such as AS64500");
  }
  const credential = parseCredential(credentialText);
  /** @type {NetworkStatus} */
  const { access } = await requestNetwork({ asn, credential }, "status");
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ asn, access, credential }));
  return asn;
}
