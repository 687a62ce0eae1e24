// The market's terms, where its credits have gone, and the latest redemptions.

import { card, facts, h, notice, show, table, tile } from "./dom.js";
import { follow } from "./live.js";
import { count, credits, harmless, party, plural, span } from "./words.js";

export function creditsPage(main) {
  document.title = "Credits · Tollgate";
  const draw = (market) =>
    show(
      main,
      h("div.title", h("h1", "Credits and terms")),
      supply(market),
      h("div.columns", terms(market.terms), times(market.settings)),
      redemptions(market),
    );
  follow("credits", 1500, draw, (why) => show(main, notice("Not known yet", why)));
}

function supply({ issued, burned, redeemed }) {
  return h(
    "div.tiles",
    tile("Issued", credits(issued), "by the operator and its issuers"),
    tile("Held", credits(issued - burned - redeemed), "in accounts", "pending"),
    tile("Burned", credits(burned), "in fees and fines", "overturned"),
    tile("Redeemed", credits(redeemed), "for the operator to pay out", "final"),
  );
}

function terms(it) {
  const pairs = [
    ["Least stake", plural(it.min_stake, "credit")],
    ["Collateral", `at least ${count(it.collateral_multiple)} times an answer's price`],
    ["Bond", `at least ${plural(it.bond, "credit")}`],
    ["A replay", `${plural(it.replay_per_work_s, "credit")} a second of work`],
    ["A server's time", `${plural(it.fee_per_work_ms, "credit")} a millisecond of work`],
    ["Burned", `${it.burn_percent}% of a lost stake`],
    ["Audited", `${it.audit_share_ppm / 10_000}% of answers`],
  ];
  return card("Terms", "What is locked keeps its old terms", facts(pairs));
}

function times(it) {
  const pairs = [
    ["Challenge window", span(it.challenge_window_ms)],
    ["Response window", span(it.response_window_ms)],
    ["Allowance", span(it.allowance_ms)],
    ["Retention", span(it.retention_ms)],
  ];
  return card("Times", "These never change", facts(pairs));
}

function redemptions({ latest, redemptions, is_redeeming }) {
  const listed = table(latest, "Nobody has redeemed any credits.", [
    ["Id", ({ id }) => h("code", { title: id }, id.slice(0, 12)), ".minor"],
    ["Account", (it) => party(it.party)],
    ["Credits", (it) => count(it.credits), ".number"],
    ["Memo", ({ memo }) => h("bdi.memo", harmless(memo))],
  ]);
  // One account may have several, so its link cannot be a row's key.
  listed.querySelectorAll("tbody tr").forEach((row, place) => (row.dataset.key = latest[place].id));
  const state = `${count(redemptions)} in all; ${is_redeeming ? "open" : "closed"} now`;
  return card("Latest redemptions", state, listed);
}
