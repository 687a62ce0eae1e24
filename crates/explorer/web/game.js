// One game: from the whole run to one instruction, and what came of running it.

import { gapNote, uncheckedNote } from "./answer.js";
import { card, facts, h, notice, show, tile } from "./dom.js";
import { funnel } from "./funnel.js";
import { place } from "./lists.js";
import { follow } from "./live.js";
import { followText } from "./text.js";
import { count, harmless, hash, outcome, party, role, when, whoseTurn } from "./words.js";

/** How many tokens are shown on either side of those in dispute. */
const CONTEXT_TOKENS = 120;

/** The part of a request that names a branch, if the address asks for another than the game's newest. */
const BRANCH = place("to");

export function gamePage(main, answer, name) {
  const path = `answers/${answer}/games/${name}`;
  // `offer` has the buyer's way to the `step` of a private answer. It is kept apart, so that no redraw empties its form.
  const [top, offer, rest] = [h("div.stack"), h("div.stack"), h("div.stack")];
  main.append(top, offer, rest);
  let [game, text, step] = [];
  const proofPath = `${path}/proof?${BRANCH}`;
  const draw = () => {
    const shown = game.ruling ? { ruling: game.ruling, href: `/api/${proofPath}` } : step;
    const known = { ...game, ruling: shown?.ruling };
    const [story, earlier] = [game.story, game.earlier_story].map((it) => withRoles(it, game.answer));
    show(top, narrowing(known, story, text, shown?.href));
    show(rest, details(known, story, earlier));
    if (shown) offer.remove();
  };
  const onGame = (latest) => {
    const hasOpened = latest.answer.is_public && !game?.answer.is_public;
    const hasPrivateProof = latest.has_proof && !game?.has_proof && !latest.answer.is_public;
    game = latest;
    if (hasOpened) follow(`answers/${answer}/text`, 1000, onText, () => {});
    if (hasPrivateProof) followText(game.answer, offerStep, onOffer);
    document.title = `A game on answer #${game.answer.number} · Tollgate`;
    draw();
    return game.answer.status !== "pending" && !game.answer.is_uncopied;
  };
  const onText = (latest) => {
    text = latest;
    draw();
    return true;
  };
  const onOffer = (...parts) => offer.replaceChildren(...parts);
  const offerStep = ({ transcript }) => {
    const button = h("button", "Show the instruction");
    const options = { method: "POST", body: transcript };
    button.addEventListener("click", () => follow(proofPath, 1000, onStep, null, null, options));
    onOffer(h("p.aside", SHOWING_WORDS), h("p", button));
  };
  const onStep = ({ ruling, file }) => {
    step = { ruling, href: URL.createObjectURL(new Blob([file])) };
    draw();
    return true;
  };
  const missing = (why) => show(top, notice("No such game", why));
  // A settled answer can still be published, and its proof then shows.
  const redraw = (latest) => onGame(latest) && (!latest.is_proven || latest.ruling !== null);
  const address = `${path}?${BRANCH}`;
  follow(address, 400, onGame, missing).then(() => follow(address, 2000, redraw, missing));
}

const SHOWING_WORDS =
  "To know that you may see it, the explorer must see your prompt. It does not keep it.";

/** What stands in the place of a ruling that is not shown. */
function unshownStep({ is_proven, has_proof, answer }) {
  if (!is_proven) {
    const doubt = answer.has_gap ? ", as far as the mirror knows" : "";
    return h("p.unproven", `The step has not been proven${doubt}.`);
  }
  const words = answer.is_public
    ? "The judge has run this step. The mirror does not have its proof."
    : "The judge has run this step. Its proof is private, since it may show tokens.";
  const command = h("code", `tollgate answer ${answer.number} --save-proof FILE`);
  return h("p.unproven", words, !has_proof && [" Its buyer can save it with ", command]);
}

function narrowing(game, story, text, proofUrl) {
  const { answer, ruling } = game;
  const back = h("a", { href: `/answers/${answer.id}` }, `answer #${count(answer.number)}`);
  const ending = ruling ? judgement(ruling, story, proofUrl) : unshownStep(game);
  return [
    h(
      "div",
      h("p.eyebrow", players(game), party(answer.server), " on ", back),
      h("div.title", h("h1", headline(game, story)), outcome(game)),
    ),
    gapNote(answer),
    uncheckedNote(answer),
    BRANCH !== "" && h("p.banner.pending", "This branch of the answer's tree may be another game's."),
    figures(game),
    h("section.card", h("div", text && tokens(text, story.at(-1))), funnel(story, ending)),
  ];
}

function details(game, story, earlier) {
  return [
    verdict(game),
    moves("Moves", story, game),
    earlier.length > 0 && moves("Moves before the upgrade started it again", earlier, game),
    game.other_steps.length > 0 && otherSteps(game),
    card("How a game goes", null, h("p.prose", RULES)),
  ];
}

const RULES = `The judge cannot run the model, so the two sides find one instruction to disagree on.
They take turns. Each picks the first segment of the other's bar whose end it rejects, and states a
fingerprint of its own run at every cut of that segment. When one step is left, the challenger sends
the few bytes of memory that it touches, and the judge runs it. If the server misses a deadline, its
standby or any volunteer may defend the answer in its place, from the top.`;

function players(game) {
  return {
    challenger: [party(game.challenger), game.serial > 0 ? " again challenges " : " challenges "],
    volunteer: [party(game.challenger), " volunteers to defend "],
    standby: "A standby defends ",
  }[role(game, game.answer)];
}

function withRoles(rounds, { server }) {
  const roleIn = ({ side, player }) =>
    side === "server" && player.key !== server.key ? "volunteer" : side;
  return rounds.map((round) => ({ ...round, role: roleIn(round) }));
}

/** A step that a volunteer has lost says nothing about the server's claim. */
function headline({ winner, is_excused, ruling, is_proven, place }, story) {
  const node = h("em", story.at(-1).node);
  if (ruling?.winner === "server") return ["Challenger refuted: ", node];
  if (ruling) return [story[0].role === "volunteer" ? "Volunteer refuted: " : "Caught: ", node];
  if (is_proven) return ["Decided at one step: ", node];
  if (!story[0].is_cut) return winner || is_excused ? "Ended before any move" : "No move yet";
  return [winner || is_excused ? "Ended at " : "Narrowed to ", h("em", place)];
}

function figures({ story, nodes, rounds, resumptions, round_bound, ruling, is_proven, answer }) {
  const steps = story.find((round) => round.scale === "step");
  return h(
    "div.tiles",
    tile("The run", count(nodes), `nodes of ${harmless(answer.model.name)}`),
    tile("The node", steps ? count(steps.end) : "–", "steps at most"),
    tile("The game", count(rounds), `rounds, of at most ${round_bound}${resumptions ? `; timeouts before it went on: ${resumptions}` : ""}`),
    ruling
      ? tile("The judge", count(ruling.proof_bytes), "bytes, for one instruction", "disputed")
      : tile("The judge", is_proven ? "1" : "–", is_proven ? "instruction" : "has run no instruction"),
  );
}

/** The text, with the tokens that the disputed positions read marked. */
function tokens({ prompt, output }, round) {
  const pieces = [...prompt, ...output];
  const start = round.position;
  const end = round.scale === "position" ? round.end : start + 1;
  const [from, to] = [
    Math.max(0, start - CONTEXT_TOKENS),
    Math.min(end, start + CONTEXT_TOKENS) + CONTEXT_TOKENS,
  ];
  const token = (piece, offset) => {
    const place = from + offset;
    const tag =
      place >= start && place < end ? "mark" : place < prompt.length ? "span.prompt" : "span";
    return h(tag, { title: `token ${place}` }, harmless(piece).replaceAll("\n", " ↵ ") || null);
  };
  return h(
    "p.tokens",
    from > 0 && "… ",
    pieces.slice(from, to).map(token),
    to < pieces.length && " …",
  );
}

function judgement(ruling, story, proofUrl) {
  const [, offset, instruction = ruling.instruction] =
    ruling.instruction.match(/^(0x\w+): (.*)/) ?? [];
  const operand = ({ register, before, after }) =>
    h("li", h("b", register), ` ${before}`, after !== before && h("em", ` → ${after}`));
  const isRight = ruling.winner === ruling.claimed_by;
  const claimant = ruling.claimed_by === "server" ? story[0].role : "challenger";
  const root = (tone, title, hex) => h(`div.${tone}`, h("span.label", title), hash(hex));
  return h(
    "div.judgement",
    h(
      "div.machine",
      h("code.instruction", h("span", offset), instruction),
      h(
        "ul",
        ruling.operands.map(operand),
        ruling.written && h("li", h("em", `writes to ${ruling.written}`)),
      ),
    ),
    h(
      "div.roots",
      root(isRight ? "final" : "overturned", `The ${claimant}'s claim`, ruling.claimed),
      h("span.sign", isRight ? "=" : "≠"),
      root("final", "The judge's result", ruling.result),
    ),
    h(
      "p.aside",
      h("a", { href: proofUrl, download: "proof.json" }, "Save the step proof"),
      " and check it offline with ",
      h("code", "tollgate verify FILE"),
    ),
  );
}

/** Each round's dissection and pick, with every state that its player stated. */
function moves(title, story, { started_at }) {
  // In log time, since that is what deadlines are in. A dissection may be older than the game.
  const since = (time) => {
    if (!started_at) return when(time);
    const s = (time.log_ms - started_at.log_ms) / 1000;
    return s < 0 ? "earlier" : `at +${s.toFixed(2)} s`;
  };
  const round = ({ span, segments, roots, agreed, disputed, at, pick, picked_at, player }, place) => {
    const ends = [...(roots ?? segments.slice(1).map(() => null)), disputed];
    const root = (hex) => (hex ? hash(hex) : h("span.aside", "not known"));
    const row = (name, n) => [h(n === pick ? "b.picked" : "span", `After ${name}`), root(ends[n])];
    const times = [
      at && ["dissected ", since(at)],
      picked_at && [at && ", ", "picked ", since(picked_at)],
    ];
    return h(
      "details",
      h("summary", h("b", `Round ${place + 1}`), " ", party(player), ` cuts ${span}`, h("span.aside", times)),
      facts([["At the start", root(agreed)], ...segments.map(row)]),
    );
  };
  const rounds = story.filter(({ segments, is_cut }) => segments.length && is_cut).map(round);
  const list = rounds.length ? h("div.moves", rounds) : h("p.empty", "Nobody has made a move.");
  return card(title, ["began ", when(started_at)], list);
}

function otherSteps({ other_steps }) {
  const link = ({ to, place }) => h("p", h("a", { href: `?to=${to}` }, place));
  return card("Other steps that the judge has run on this answer", null, other_steps.map(link));
}

function verdict(game) {
  const { winner, by, is_proven, answer } = game;
  if (game.is_outcome_unknown) {
    return h("p.banner.pending", "The game is over. The judge had pruned it when this mirror came back.");
  }
  if (game.is_excused) {
    return h("p.banner.pending", "The answer fell, but not by this game, so its defender loses nothing.");
  }
  if (!winner) return h("p.banner.pending", "The game is in play.", whoseTurn(answer));
  const how = by === "timeout" ? "ran out of time" : "lost at a step that the judge ran";
  if (winner === "server") {
    const who = game.side === "server" ? "The last challenger" : "The challenger";
    const caution = "Only a passed audit shows that the whole answer was checked.";
    return h("p.banner.pending", `${who} ${how}, and loses its bond. ${caution}`);
  }
  if (game.side === "server") {
    const loss = role(game, answer) === "volunteer" ? ", and loses its bond" : "";
    return h("p.banner.overturned", `The ${role(game, answer)} ${how}${loss}.`);
  }
  const shared =
    by === "step" && !is_proven && " Another game got there first, and won for all that were in play.";
  return h("p.banner.overturned", answer.settlement, shared);
}
