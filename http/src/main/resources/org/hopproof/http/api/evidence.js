// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { createParameters, formatSentence, setText } from "./dom.js";

/**
 * Verifies a route again with its proofs, and saves the result.
 *
 * @param {Session} session
 * @param {{text: string, role?: string}} route
 * @param {string} fileName
 * @param {Element} status receives the outcome
 */
export async function downloadEvidence(session, { text, role }, fileName, status) {
  setText(status, "Requesting the proofs…");
  try {
    /** @type {Result} */
    const result = await requestNetwork(session, `verify?${createParameters({ text: "true", evidence: "true", role })}`, text);
    const link = document.createElement("a");
    link.href = `data:application/json,${encodeURIComponent(JSON.stringify(result) + "\n")}`;
    link.download = fileName;
    link.click();
    const content = `${fileName} has the verdict ${result.verdict} and proves ${result.leak_proven ? "the" : "no"} leak.`;
    setText(status, `${content} It shows the cited relationships to any reader. Check it with: hopproof audit --log log.export --evidence ${fileName}`);
  } catch (error) {
    setText(status, formatSentence(getMessage(error)));
  }
}
