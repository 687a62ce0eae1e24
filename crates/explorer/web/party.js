// One account: its record, its credits, its offer, and the answers and games that it has had a part in.

import { gameLink } from "./answer.js";
import { card, facts, h, notice, show, tile } from "./dom.js";
import { COLUMNS, chosen, paged } from "./lists.js";
import { follow } from "./live.js";
import {
  answerLink,
  count,
  credits,
  deadline,
  harmless,
  hash,
  outcome,
  party,
  pill,
  plural,
  role,
  when,
} from "./words.js";

export function partyPage(main, key) {
  const [top, open, rest, history] = [h("div.stack"), h("div.stack"), h("div.columns"), h("div")];
  main.append(top, open, rest, history);
  const draw = (account) => {
    document.title = `Account ${key.slice(0, 10)} · Tollgate`;
    show(top, title(account), record(account), account.is_server && sales(account.sales));
    show(rest, identity(account), funds(account));
    if (account.is_server && !open.hasChildNodes()) open.append(disputes(key));
    if (!history.hasChildNodes()) history.append(lists(account));
  };
  follow(`parties/${key}`, 1500, draw, (why) => show(top, notice("No such account", why)));
}

function title({ party: { key, name }, is_server, is_watcher, seats }) {
  const roles = [is_server && "server", is_watcher && "watcher", seats.length > 0 && "auditor"];
  return h(
    "div.title",
    h("h1", h("bdi", name ? harmless(name) : `Account ${key.slice(0, 10)}`)),
    roles.filter(Boolean).map((role) => pill("pending", role)),
  );
}

function record(account) {
  const pending = account.claimed - account.final - account.overturned;
  const tiles = [
    account.is_server && [
      tile("Sold", count(account.claimed), "answers"),
      tile("Pending", count(pending), "open to challenge", "pending"),
      tile("Final", count(account.final), "paid for", "final"),
      tile("Overturned", count(account.overturned), "collateral lost", "overturned"),
    ],
    account.is_watcher && [
      tile("Won", count(account.challenges_won), "challenges", "final"),
      tile("Lost", count(account.challenges_lost), "challenges", "overturned"),
      tile("Audits passed", count(account.audits_passed), "each one replayed"),
      tile("Seats lost", count(account.seats_lost), "by a missed audit or a lost game"),
    ],
  ];
  return h("div.tiles", tiles);
}

function sales({ earned, pending, refunded, lost }) {
  return h(
    "div.tiles",
    tile("Credits earned", credits(earned), "the price of final answers", "final"),
    tile("Credits pending", credits(pending), "paid once the answers are final", "pending"),
    tile("Credits refunded", credits(refunded), "prices that went back"),
    tile("Credits lost", credits(lost), "collateral of overturned answers", "overturned"),
  );
}

function disputes(key) {
  const mover = ({ party: who, side }) =>
    who.key === key && side === "server"
      ? h("b.blot", "this server")
      : [side === "server" ? "volunteer " : "challenger ", party(who)];
  const columns = [
    COLUMNS.answer,
    ["Open games", (answer) => count(answer.open_games), ".minor"],
    ["Whose turn", ({ turn }) => (turn ? mover(turn) : "the judge")],
    ["Deadline", ({ turn }) => turn && deadline(turn), ".number"],
  ];
  const path = `answers?list=disputed&party=${key}`;
  const whenEmpty = "None of its answers is in dispute.";
  const listed = paged({ path, cursor: "before", alias: "disputes-before", columns, whenEmpty });
  return card("Open disputes", null, listed);
}

function identity({ party: { key }, offer, seats, speed, standby, owed_moves, ...account }) {
  const prices = offer && `${count(offer.prompt_price)} in, ${count(offer.output_price)} out`;
  const plays = account.is_server || account.is_watcher;
  return card(
    "Account",
    offer && "Anyone can take any name; only keys are unique",
    facts([
      ["Key", hash(key)],
      offer && ["Offers", `${harmless(offer.model ?? "")}${offer.is_listed ? "" : " (lapsed)"}`],
      offer && ["Credits a token", prices],
      offer && ["Endpoint", h("bdi", harmless(offer.endpoint))],
      seats.length > 0 && ["Audits for", harmless(seats.join(", "))],
      standby && ["Standby", party({ key: standby })],
      plays && ["Declared speed", plural(speed, "floor")],
      plays && ["Moves owed", count(owed_moves)],
    ]),
  );
}

function funds({ balance, escrowed, stake, locked, issued }) {
  const pairs = [
    ["Balance", balance],
    ["In escrow", escrowed],
    ["Free stake", stake],
    ["At risk", locked],
    ["Issued to it", issued],
    ["Change since", balance + escrowed + stake + locked - issued],
  ];
  const note = `At risk are the collateral of pending answers, the bonds of games and seats, and the price of final
    answers until their retention ends. The change counts transfers and redemptions too.`;
  const listed = facts(pairs.map(([name, amount]) => [name, count(amount)]));
  return card("Credits", null, listed, h("p.aside.note", note));
}

const GAMES = [
  ["Answer", (game) => answerLink(game.answer)],
  ["As", (game) => role(game, game.answer), ".minor"],
  ["Began", (game) => when(game.started_at), ".minor"],
  ["Server", (game) => party(game.answer.server)],
  ["Rounds", (game) => game.rounds, ".number.minor"],
  ["Verdict", outcome, ".number.minor"],
  ["", (game) => gameLink(game.answer, game), ".number"],
];

function lists({ party: { key }, is_server, is_watcher }) {
  const { server, ...own } = COLUMNS;
  const answers = (name, title, whenEmpty, columns) => {
    const path = `answers?list=${name}&party=${key}`;
    return { name, title, whenEmpty, path, columns: Object.values(columns) };
  };
  const path = `parties/${key}/games?`;
  const games = { name: "games", title: "Games", whenEmpty: "It has played no game.", path };
  const [list, links] = chosen(
    [
      is_server && answers("sold", "Sold", "It has sold nothing.", own),
      is_server && answers("overturned", "Overturned", "None of its answers has fallen.", own),
      is_watcher && { ...games, columns: GAMES },
      is_watcher && answers("audits", "Audits", "It has been given no audit.", COLUMNS),
      answers("bought", "Bought", "It has bought nothing.", COLUMNS),
    ].filter(Boolean),
  );
  const heading = h("div.heading", h("h2", "History"), links);
  return h("section.card", heading, paged({ ...list, cursor: "before" }));
}
