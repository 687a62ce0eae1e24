// One game: from the whole run to one instruction, and what came of running it.

import { gapNote } from "./answer.js";
import { card, facts, h, notice, show, tile } from "./dom.js";
import { funnel } from "./funnel.js";
import { follow } from "./live.js";
import { count, harmless, hash, outcome, party, when } from "./words.js";

/** How many tokens are shown on either side of those in dispute. */
const CONTEXT_TOKENS = 120;

export function gamePage(main, answer, challenger) {
  const path = `answers/${answer}/games/${challenger}`;
  let [game, text] = [];
  const draw = () => game && show(main, page(game, text, path));
  const onGame = (latest) => {
    game = latest;
    document.title = `A game on answer #${game.answer.number} · Tollgate`;
    draw();
    return (game.winner !== null || game.is_outcome_unknown) && !game.answer.is_uncopied;
  };
  const onText = (latest) => {
    text = latest;
    draw();
    return true;
  };
  follow(path, 400, onGame, (why) => show(main, notice("No such game", why)));
  follow(`answers/${answer}/text`, 1000, onText, () => {});
}

function page(game, text, path) {
  const { answer, story, ruling } = game;
  const back = h("a", { href: `/answers/${answer.id}` }, `answer #${count(answer.number)}`);
  const ending = ruling
    ? judgement(ruling, path)
    : h(
        "p.unproven",
        `The step has not been proven${answer.has_gap ? ", as far as the mirror knows" : ""}.`,
      );
  return [
    h(
      "div",
      h("p.eyebrow", party(game.challenger), " challenges ", party(answer.server), " on ", back),
      h("div.title", h("h1", headline(game)), outcome(game)),
    ),
    gapNote(answer),
    figures(game),
    h("section.card", h("div", text && tokens(text, story.at(-1))), funnel(story, ending)),
    verdict(game),
    moves(game),
    card("How a game goes", null, h("p.prose", RULES)),
  ];
}

const RULES = `The judge cannot run the model, so the two players find one instruction to disagree on.
In each round the server states the hash of its memory at every cut of the bar, and the challenger
picks the first segment whose end it rejects. When one step is left, the challenger sends the few
bytes of memory that it touches, and the judge runs it.`;

function headline({ winner, ruling, story, place }) {
  const { node } = story.at(-1);
  if (ruling) return [ruling.winner === "server" ? "Upheld: " : "Caught: ", h("em", node)];
  return [winner ? "Ended at " : "Narrowed to ", h("em", place)];
}

function figures({ story, nodes, rounds, resumptions, round_bound, ruling, answer }) {
  const steps = story.find((round) => round.scale === "step");
  return h(
    "div.tiles",
    tile("The run", count(nodes), `nodes of ${harmless(answer.model.name)}`),
    tile("The node", steps ? count(steps.end) : "–", "steps at most"),
    tile("The game", count(rounds), `rounds, of at most ${round_bound}${resumptions ? `; timeouts before it went on: ${resumptions}` : ""}`),
    ruling
      ? tile("The judge", count(ruling.proof_bytes), "bytes, for one instruction", "disputed")
      : tile("The judge", "–", "has run no instruction"),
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

function judgement(ruling, path) {
  const [, offset, instruction = ruling.instruction] =
    ruling.instruction.match(/^(0x\w+): (.*)/) ?? [];
  const operand = ({ register, before, after }) =>
    h("li", h("b", register), ` ${before}`, after !== before && h("em", ` → ${after}`));
  const isRight = ruling.winner === "server";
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
      root(isRight ? "final" : "overturned", "The server's claim", ruling.claimed),
      h("span.sign", isRight ? "=" : "≠"),
      root("final", "The judge's result", ruling.result),
    ),
    h(
      "p.aside",
      h("a", { href: `/api/${path}/proof`, download: "" }, "Save the step proof"),
      " and check it offline with ",
      h("code", "tollgate verify FILE"),
    ),
  );
}

/** Each round's dissection and pick, with every root that the server stated. */
function moves({ story, started_at }) {
  // In log time, since that is what deadlines are in. A dissection may be older than the game.
  const since = (time) => {
    if (!started_at) return when(time);
    const s = (time.log_ms - started_at.log_ms) / 1000;
    return s < 0 ? "earlier" : `at +${s.toFixed(2)} s`;
  };
  const round = ({ span, segments, roots, agreed, disputed, at, pick, picked_at }, place) => {
    const ends = [...(roots ?? segments.slice(1).map(() => null)), disputed];
    const root = (hex) => (hex ? hash(hex) : h("span.aside", "not known"));
    const row = (name, n) => [h(n === pick ? "b.picked" : "span", `After ${name}`), root(ends[n])];
    const times = [
      at && ["dissected ", since(at)],
      picked_at && [at && ", ", "picked ", since(picked_at)],
    ];
    return h(
      "details",
      h("summary", h("b", `Round ${place + 1}`), ` ${span}`, h("span.aside", times)),
      facts([["At the start", root(agreed)], ...segments.map(row)]),
    );
  };
  const rounds = story.filter(({ segments }) => segments.length).map(round);
  return card("Moves", ["challenged ", when(started_at)], h("div.moves", rounds));
}

function verdict({ winner, by, ruling, answer, is_outcome_unknown }) {
  if (is_outcome_unknown) {
    return h("p.banner.pending", "The game is over. The judge had pruned it when this mirror came back.");
  }
  if (!winner) return h("p.banner.pending", "The game is in play.");
  if (winner === "server") {
    const why =
      by === "timeout"
        ? "The challenger ran out of time"
        : "The result is just what the server said";
    return h("p.banner.final", `${why}, so the challenger loses its bond.`);
  }
  const shared =
    by === "step" && !ruling && " Another game got there first, and won for all that were in play.";
  return h("p.banner.overturned", answer.settlement, shared);
}
