// One answer: its text, its receipt, where it stands, its audit and its games.

import { card, facts, h, notice, show, table } from "./dom.js";
import { pager, place } from "./lists.js";
import { follow } from "./live.js";
import { proofOffer } from "./proof.js";
import { publishOffer } from "./publish.js";
import { followText, hasExpired } from "./text.js";
import {
  auditPill,
  count,
  exactly,
  harmless,
  hash,
  isUnchecked,
  outcome,
  party,
  pill,
  plural,
  role,
  span,
  status,
  whoseTurn,
} from "./words.js";

/** Half of a page of a list. */
const NEIGHBOURS = 13;

export function answerPage(main, name) {
  const [top, texts, rest] = [h("div.stack"), h("div.stack"), h("div.stack")];
  const [publishing, proof] = [h("div.stack"), h("div.stack")];
  main.append(top, texts, publishing, proof, rest);
  let [answer, text, rightCard, right] = [];
  const drawTexts = () => {
    if (text && answer.status === "overturned" && !rightCard) beginRightText();
    return text && show(texts, quotes(answer, text, rightCard, right));
  };
  const onText = (latest) => {
    text = latest;
    // Only its buyer is given a transcript.
    if (text.transcript && !answer.is_public) publishOffer(answer, publishing);
    if (rightCard === offerToRunAgain) beginRightText();
    drawTexts();
    return true;
  };
  const onRightText = (...latest) => {
    [rightCard, right] = latest;
    drawTexts();
  };
  const runAgain = () => {
    rightCard = () => card(RIGHT_TITLE);
    followRightText(answer, text.transcript, onRightText);
  };
  const beginRightText = () => (text.transcript ? (rightCard = offerToRunAgain) : runAgain());
  texts.addEventListener("click", ({ target }) => {
    if (target.name === "rerun" && rightCard === offerToRunAgain) runAgain();
  });
  const draw = (latest) => {
    const hasNewReaders =
      latest.is_public !== answer?.is_public || hasExpired(latest) !== hasExpired(answer);
    answer = latest;
    document.title = `Answer #${answer.number} · Tollgate`;
    const heading = h("h1", `Answer #${count(answer.number)}`);
    const visibility = answer.is_public && pill("pending", "public");
    const title = h("div.title", heading, status(answer), auditPill(answer, "audit "), visibility);
    show(top, title, standing(answer), gapNote(answer), uncheckedNote(answer), choicesNote(answer));
    show(rest, games(answer), h("div.columns", receipt(answer), checks(answer)));
    if (answer.is_public || hasExpired(answer)) publishing.remove();
    if (hasNewReaders) proofOffer(answer, proof);
    if (hasNewReaders) followText(answer, onText, (...parts) => text || show(texts, parts));
    const isOver = answer.status !== "pending" && !answer.is_uncopied;
    if (isOver) drawTexts();
    return isOver;
  };
  const missing = (why) => show(top, notice("No such answer", why));
  const path = `answers/${name}?${place("after")}`;
  // A settled answer can still be published, and a final one refunded.
  const redraw = (latest) => draw(latest) && latest.is_public && latest.refunded;
  follow(path, 500, draw, missing).then(() => follow(path, 2000, redraw, missing));
}

/** The judge is not told which answers one request has bought, so the page can only point near them. */
function choicesNote({ number, user }) {
  const href = `/parties/${user.key}?list=bought&before=${number + NEIGHBOURS}`;
  return h(
    "p.aside",
    "This page covers one choice. A completion with several has the id of its first, and each of the " +
      "others has its own id and verdict. They are among ",
    h("a", { href }, "this user's purchases"),
    ".",
  );
}

/** The pieces from `sameTokens` on are marked. */
function quote(pieces, tone, sameTokens = pieces.length) {
  const [same, different] = [pieces.slice(0, sameTokens), pieces.slice(sameTokens)];
  const mark = different.length > 0 && h(`mark.${tone}`, harmless(different.join("")));
  return h("p.quote", harmless(same.join("")), mark);
}

function quotes(answer, { prompt, output }, rightCard, right) {
  const hasDiverged = right && right.same_tokens < right.output.length;
  const claimed = hasDiverged ? quote(right.claimed, "overturned", right.same_tokens) : quote(output);
  const title = answer.refunded ? "The claimed output" : "Output";
  const caution =
    answer.was_sent_otherwise && h("p.aside.note", "The server sent its buyer other tokens than these.");
  const cards = [
    card("Prompt", plural(answer.prompt_tokens, "token"), quote(prompt)),
    card(title, plural(answer.output_tokens, "token"), claimed, caution),
  ];
  return rightCard ? [cards[0], h("div.columns", cards[1], rightCard())] : h("div.columns", cards);
}

const RIGHT_TITLE = "The right output";

function offerToRunAgain() {
  const words = "To run the order again, the explorer must see your prompt. It does not keep it.";
  const button = h("button.note", { name: "rerun" }, "Run it again");
  return card(RIGHT_TITLE, null, h("p.aside", words), button);
}

/**
 * Has the explorer run an overturned answer's order. `draw` is given a function that makes a card of
 * the right output so far, and that output. A private answer needs its `transcript`.
 */
export function followRightText(answer, transcript, draw) {
  const onRun = (right) => {
    const body = () => [
      quote(right.output, "final", right.same_tokens),
      h("p.aside.note", remark(right, answer)),
    ];
    draw(() => card(RIGHT_TITLE, plural(right.output.length, "token"), body()), right);
    return right.is_over;
  };
  const missing = (why) => draw(() => card(RIGHT_TITLE, null, h("p.empty", why)));
  const options = transcript && { method: "POST", body: transcript };
  follow(`answers/${answer.id}/right-text`, 500, onRun, missing, null, options);
}

function remark({ output, same_tokens, is_over, is_whole, has_claimed_root }, { was_sent_otherwise }) {
  if (!is_over) return "The explorer is running the order again…";
  if (!is_whole) return "The order is too long for the explorer to run to its end.";
  if (has_claimed_root && was_sent_otherwise) {
    return "The server claimed this output, but sent its buyer a false one.";
  }
  if (has_claimed_root) return "The claim was right. It fell all the same, for the reason above.";
  if (same_tokens < output.length) {
    return `The explorer ran the order again. The two part at token ${count(same_tokens + 1)}.`;
  }
  return "The same words. The server's run had wrong numbers in it, too small to change one.";
}

/** What has become of it, or how long it may still be challenged. */
export function standing(answer) {
  if (answer.is_contradicted) {
    const why = "Final, but refunded: the server signed other tokens than it claimed.";
    return h("p.banner.overturned", `${why} It has paid ${plural(answer.price, "credit")} back.`);
  }
  if (isUnchecked(answer)) {
    const caution = " It passed no audit, so nobody is known to have checked it. It may be wrong.";
    return h("p.banner.disputed", answer.settlement, caution);
  }
  if (answer.settlement) return h(`p.banner.${answer.status}`, answer.settlement);
  const [opensMs, closesMs] = [answer.claimed_at.log_ms, answer.window_closes_at.log_ms];
  const leftMs = Math.max(0, closesMs - answer.log_time_ms);
  const share = 1 - leftMs / (closesMs - opensMs);
  const words = leftMs
    ? `Pending: it can be challenged for another ${span(leftMs)}.`
    : `Pending: its window has closed, and it waits for ${awaited(answer)}.`;
  const late =
    answer.awaits_watchers &&
    " Too few of them have reported past it, so one that has a seat may still challenge it.";
  const open = answer.open_games > 0 && ` In dispute now, in ${plural(answer.open_games, "game")}.`;
  const refund = answer.refunded && " A challenger has refunded the user already.";
  const meter = h("span.meter", { "--share": share });
  return h("p.banner.pending", words, late, open, whoseTurn(answer), refund, meter);
}

function awaited({ open_games, audit, awaits_watchers }) {
  const causes = [
    open_games > 0 && "its games",
    ["undrawn", "waiting", "owed"].includes(audit?.status) && "its audit",
    awaits_watchers && "the watchers",
  ];
  return causes.filter(Boolean).join(" and ") || "its payment";
}

/** What is missing of an answer, if the mirror did not see all of its life. */
export function gapNote({ has_gap, is_uncopied, was_pruned }) {
  const lack = is_uncopied
    ? "The mirror is still copying it from a snapshot."
    : was_pruned
      ? "Any games from then were pruned before the mirror could copy them."
      : "The times of its moves are missing, and dissections may be.";
  const gap = h("a", { href: "/mirror" }, "a gap in the mirror's log");
  return (
    has_gap && h("p.banner.disputed", "Part of this answer's history lies in ", gap, ". ", lack)
  );
}

export function uncheckedNote({ has_unchecked_verdict }) {
  const words = "The evidence for a verdict on this answer was withheld from the mirror, so it ";
  const link = h("a", { href: "/mirror" }, "could not check that verdict");
  return has_unchecked_verdict && h("p.banner.disputed", words, link, ".");
}

export function gameLink(answer, { id }) {
  return h("a.more", { href: `/answers/${answer.id}/games/${id}` }, "See the game");
}

const isRepeat = ({ side, serial }) => side === "challenger" && serial > 0;

export function games(answer) {
  const none = answer.was_pruned ? "None is known." : "Nobody has challenged it.";
  const listed = table(answer.games, none, [
    ["Player", (game) => party(game.challenger)],
    ["As", (game) => [role(game, answer), isRepeat(game) && `, game ${game.serial + 1}`]],
    ["Rounds", (game) => game.rounds, ".number.minor"],
    ["Narrowed to", (game) => game.place, ".minor"],
    ["Verdict", outcome, ".minor"],
    ["", (game) => gameLink(answer, game), ".number"],
  ]);
  const total = answer.game_count > 1 && plural(answer.game_count, "challenge");
  const hasPages = location.pathname.startsWith("/answers/");
  return card("Games", total, listed, hasPages && pager("after", answer.next));
}

function receipt(answer) {
  const pairs = [
    ["Id", hash(answer.id)],
    ["Server", party(answer.server)],
    ["User", party(answer.user)],
    ["Model", [harmless(answer.model.name), " ", h("code.aside", answer.model.root.slice(0, 12))]],
    ["Claimed root", hash(answer.root)],
    ["Output's root", hash(answer.output_root)],
    ["Price", plural(answer.price, "credit")],
    answer.refunded_by && ["Refunded by", party(answer.refunded_by)],
    ["Collateral", plural(answer.collateral, "credit")],
  ];
  return card("Receipt", null, facts(pairs));
}

const AUDIT_WORDS = {
  undrawn: "An auditor is about to be drawn.",
  waiting: "It has no auditor. The answer stays pending while it waits for one.",
  owed: "The answer stays pending until the auditor passes it or challenges it.",
  challenged: "The auditor reached another state, and has a game.",
  passed: "The auditor replayed the answer, and proved that it reached the claimed state.",
  failed: "The answer was overturned before any auditor passed it.",
  unaudited: "No auditor took it in time. Nobody is known to have checked the answer.",
};

function auditCause({ is_ordered, forced_by }) {
  if (forced_by) return ["the timeout of the challenger ", party(forced_by)];
  return is_ordered ? "the buyer" : "the judge's draw";
}

function textExpiry(answer) {
  if (!answer.text_expires_at) return null;
  return [hasExpired(answer) ? "Text expired" : "Text expires", exactly(answer.text_expires_at)];
}

function checks({ audit, model, status, ...answer }) {
  const isOpen = answer.window_closes_at.log_ms > answer.log_time_ms;
  const none = ["None was ordered or drawn.", model.seats === 0 && " The model has no auditor."];
  const pairs = [
    ["Claimed", exactly(answer.claimed_at)],
    [isOpen ? "Window closes" : "Window closed", exactly(answer.window_closes_at)],
    status !== "pending" && [
      status === "final" ? "Paid" : "Overturned",
      exactly(answer.settled_at),
    ],
    !answer.is_public && textExpiry(answer),
    ["Audit", audit ? AUDIT_WORDS[audit.status] : none],
    audit && ["Asked for by", auditCause(audit)],
    audit?.auditor && ["Auditor", party(audit.auditor)],
    audit && ["A pass earns", plural(audit.price, "credit")],
  ];
  return card("Times and audit", null, facts(pairs));
}
