// One answer: its text, its receipt, where it stands and its games.

import { card, facts, h, notice, show, table } from "./dom.js";
import { follow } from "./live.js";
import {
  clock,
  count,
  gameCount,
  harmless,
  hash,
  outcome,
  party,
  plural,
  span,
  status,
} from "./words.js";

export function answerPage(main, name) {
  const [top, text, rest] = [h("div.stack"), h("div.columns"), h("div.stack")];
  main.append(top, text, rest);
  const draw = (answer) => {
    document.title = `Answer #${answer.number} · Tollgate`;
    const title = h("div.title", h("h1", `Answer #${count(answer.number)}`), status(answer));
    show(top, title, standing(answer));
    show(rest, games(answer), receipt(answer));
    return answer.status !== "pending";
  };
  const missing = (why) => main.replaceChildren(notice("No such answer", why));
  follow(`answers/${name}`, 500, draw, missing);

  const quote = (title, pieces) =>
    card(title, plural(pieces.length, "token"), h("p.quote", harmless(pieces.join(""))));
  const drawText = ({ prompt, output }) => {
    show(text, quote("Prompt", prompt), quote("Output", output));
    return true;
  };
  follow(`answers/${name}/text`, 1000, drawText, (why) => show(text, h("p.empty", why)));
}

/** What has become of it, or how long it may still be challenged. */
export function standing(answer) {
  if (answer.settlement) return h(`p.banner.${answer.status}`, answer.settlement);
  const leftMs = Math.max(0, answer.window_closes_at_ms - answer.log_time_ms);
  const share = 1 - leftMs / (answer.window_closes_at_ms - answer.claimed_at_ms);
  const words = leftMs
    ? `Pending: it can be challenged for another ${span(leftMs)}.`
    : "Pending: its window has closed, and it waits for its games.";
  const open = answer.open_games > 0 && ` In dispute now, in ${plural(answer.open_games, "game")}.`;
  const refund = answer.refunded && " A challenger has refunded the user already.";
  return h("p.banner.pending", words, open, refund, h("span.meter", { "--share": share }));
}

export function games(answer) {
  const link = (game) => {
    const href = `/answers/${answer.id}/games/${game.challenger.key}`;
    return h("a.more", { href }, "See the game");
  };
  const isCut = answer.games.length < answer.game_count;
  const listed = table(answer.games, "Nobody has challenged it.", [
    ["Challenger", (game) => party(game.challenger)],
    ["Rounds", (game) => game.rounds, ".number"],
    ["Narrowed to", (game) => game.place, ".minor"],
    ["Verdict", outcome, ".minor"],
    ["", link, ".number"],
  ]);
  const note = isCut ? `${answer.games.length} of ${gameCount(answer)}` : gameCount(answer);
  return card("Games", answer.game_count > 1 && note, h("div.tall", listed));
}

function receipt(answer) {
  const pairs = [
    ["Id", hash(answer.id)],
    ["Server", party(answer.server)],
    ["User", hash(answer.user)],
    ["Model", [harmless(answer.model.name), " ", h("code.aside", answer.model.root.slice(0, 12))]],
    ["Claimed root", hash(answer.root)],
    ["Output's root", hash(answer.output_root)],
    ["Price", plural(answer.price, "credit")],
    ...(answer.refunded_by ? [["Refunded by", party(answer.refunded_by)]] : []),
    ["Collateral", plural(answer.collateral, "credit")],
    [
      "Window",
      `${clock(answer.claimed_at_ms)} to ${clock(answer.window_closes_at_ms)}, in log time`,
    ],
  ];
  return card("Receipt", null, facts(pairs));
}
