// Servers, watchers and all other accounts: what they ask, what they have staked and how they have fared.

import { h } from "./dom.js";
import { chosen, paged } from "./lists.js";
import { count, credits, harmless, party } from "./words.js";

const blot = (amount) => h(amount ? "b.blot" : "span", count(amount));
const who = (row) => party(row.party);

function prices({ offer }) {
  if (!offer?.is_listed) return h("span.aside", "not selling");
  return `${count(offer.prompt_price)} / ${count(offer.output_price)}`;
}

const STAKES = [
  ["Free stake", (row) => credits(row.stake), ".number.minor"],
  ["At risk", (row) => credits(row.locked), ".number.minor"],
];

const LISTS = [
  {
    name: "servers",
    title: "Servers",
    whenEmpty: "No server has made an offer.",
    note: "Those that have sold the most come first. Prices are credits a token. Anyone can take any name; only keys are unique.",
    columns: [
      ["Server", who],
      ["Model", (row) => harmless(row.offer?.model ?? ""), ".minor"],
      ["Price in / out", prices, ".number"],
      ...STAKES,
      ["Sold", (row) => count(row.claimed), ".number.minor"],
      ["Final", (row) => count(row.final), ".number.minor"],
      ["Overturned", (row) => blot(row.overturned), ".number"],
    ],
  },
  {
    name: "watchers",
    title: "Watchers",
    whenEmpty: "Nobody is watching.",
    note: "Parties that have challenged or audited, or that are bonded and sell nothing. Those that have won the most come first.",
    columns: [
      ["Watcher", who],
      ["Audits for", (row) => harmless(row.seats.join(", ")), ".minor"],
      ...STAKES,
      ["Audits passed", (row) => count(row.audits_passed), ".number.minor"],
      ["Won", (row) => count(row.challenges_won), ".number"],
      ["Lost", (row) => blot(row.challenges_lost), ".number"],
    ],
  },
  {
    name: "all",
    title: "All accounts",
    whenEmpty: "The operator has issued no credits yet.",
    note: "The newest come first.",
    columns: [
      ["Account", who],
      ["Balance", (row) => credits(row.balance), ".number"],
      ["In escrow", (row) => credits(row.escrowed), ".number"],
      ...STAKES,
    ],
  },
];

export function partiesPage(main) {
  document.title = "Parties · Tollgate";
  const [list, links] = chosen(LISTS);
  const rows = paged({ ...list, path: `parties?list=${list.name}`, cursor: "after" });
  main.append(
    h("div.title", h("h1", "Parties"), links),
    h("section.card", rows, h("p.aside.note", list.note)),
  );
}
