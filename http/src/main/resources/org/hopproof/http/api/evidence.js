// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { createParameters, formatAsns, formatSentence } from "./dom.js";

/** The reasons for which a later attempt may get the missing answers. */
const TRANSIENT_REASONS = ["unreachable", "timeout", "bad_proof", "budget_exceeded", "stale_log", "overloaded"];

/**
 * Verifies a route again with its proofs, and saves the result. Returns a sentence that states the outcome.
 *
 * @param {Session} session
 * @param {{text: string, role?: string}} route
 * @param {string} fileName
 * @param {(result: Result) => void} checkResult throws if the result must not be saved
 * @param {Result} [savedResult] replaces the new verification
 */
export async function downloadEvidence(session, { text, role }, fileName, checkResult, savedResult) {
  try {
    /** @type {Result} */
    const result = savedResult ?? (await requestNetwork(session, `verify?${createParameters({ text: "true", evidence: "true", role })}`, text));
    if (!savedResult) {
      checkResult(result);
    }
    const link = document.createElement("a");
    link.href = `data:application/json,${encodeURIComponent(JSON.stringify(result) + "\n")}`;
    link.download = fileName;
    link.click();
    const content = `${fileName} has the verdict ${result.verdict} and proves ${result.leak_proven ? "the" : "no"} leak.`;
    return `${content} It shows the cited relationships to any reader. Check it with: hopproof log export --node-config node.toml --output log.export && hopproof audit --log log.export --evidence ${fileName}`;
  } catch (error) {
    return formatSentence(`no file was saved: ${getMessage(error)}`);
  }
}

/**
 * Throws unless `result` proves the leak of `incident`, and for an ended incident with the epochs that it cites.
 *
 * @param {Incident} incident
 * @param {Result} result
 */
export function checkIncidentEvidence({ end, example }, { verdict, reason, explanation, unanswered, leak_proven, hops, leak_hops = [] }) {
  const citedLeak = example.evidence.at(-1);
  const leaks = leak_hops.length > 0 ? leak_hops.map((index) => hops[index]) : hops.slice(-1);
  const limit = "and the node keeps no earlier proofs";
  if (!leak_proven || !leaks.some((hop) => hop.from === citedLeak?.from && hop.to === citedLeak.to)) {
    if (TRANSIENT_REASONS.includes(reason ?? "")) {
      const cause = unanswered.length > 0 ? `there is no answer from ${formatAsns(unanswered)} (${explanation})` : explanation;
      throw new Error(`${cause}; try again once that is repaired`);
    }
    throw new Error(`the present answers do not prove this incident's leak (the verdict is ${verdict}), ${limit}`);
  }
  const epochs = new Map(hops.flatMap((hop) => hop.citations).map(({ asn, epoch }) => [asn, epoch]));
  const superseded = example.evidence.flatMap((hop) => hop.citations).find(({ asn, epoch }) => (epochs.get(asn) ?? epoch) !== epoch);
  if (end !== null && superseded) {
    throw new Error(`AS${superseded.asn} has replaced epoch ${superseded.epoch}, which this incident cites, ${limit}`);
  }
}
