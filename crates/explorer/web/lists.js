// Lists that are read a page at a time, and the lists of answers.

import { choices, h, show, table } from "./dom.js";
import { follow } from "./live.js";
import { answerLink, auditPill, count, party, status, when } from "./words.js";

export const COLUMNS = {
  answer: ["Answer", answerLink],
  claimed: ["Claimed", (answer) => when(answer.claimed_at), ".minor"],
  server: ["Server", (answer) => party(answer.server)],
  tokens: ["Tokens", (it) => `${it.prompt_tokens} + ${it.output_tokens}`, ".number.minor"],
  price: ["Price", (answer) => count(answer.price), ".number.minor"],
  games: ["Games", (answer) => answer.game_count > 0 && count(answer.game_count), ".number.minor"],
  audit: ["Audit", (answer) => auditPill(answer), ".number.minor"],
  status: ["Status", status, ".number"],
};

/** The list among `lists` that the address names, or else the first, and links to them all. */
export function chosen(lists) {
  const asked = new URLSearchParams(location.search).get("list");
  const list = lists.find(({ name }) => name === asked) ?? lists[0];
  return [list, choices(lists.map((it) => [it.title, `?list=${it.name}`, it === list]))];
}

/** The part of a request that says which page is wanted. `cursor` is `before` or `after`. */
export function place(cursor, alias = cursor) {
  const value = new URLSearchParams(location.search).get(alias);
  return value === null ? "" : `&${new URLSearchParams({ [cursor]: value })}`;
}

/** Links to the first page, and to the page at `next`. */
export function pager(cursor, next) {
  const query = new URLSearchParams(location.search);
  const isFirst = !query.has(cursor);
  query.delete(cursor);
  const first = !isFirst && h("a", { href: `?${query}` }, "First page");
  query.set(cursor, next);
  return h("p.pager", first, next !== null && h("a.more", { href: `?${query}` }, "Next page"));
}

/** A box that keeps one page of the list at `path` up to date. `alias` names its cursor in the address. */
export function paged({ path, cursor, alias = cursor, columns, whenEmpty }) {
  const box = h("div");
  const start = place(cursor, alias);
  const none = start ? "This page is past the end of the list." : whenEmpty;
  follow(path + start, 1500, ({ rows, next }) =>
    show(box, table(rows, none, columns), pager(alias, next)),
  );
  return box;
}

const LISTS = [
  ["all", "All", "Nobody has bought an answer yet."],
  ["pending", "Pending", "No answer is pending."],
  ["final", "Final", "No answer is final yet."],
  ["overturned", "Overturned", "No answer has been overturned."],
  ["challenged", "Challenged", "No answer has been challenged."],
  ["in-audit", "In audit", "No answer is waiting for its audit."],
  ["audited", "Audit passed", "No audit has passed yet."],
  ["unaudited", "Audit lapsed", "No audit has lapsed for want of an auditor."],
].map(([name, title, whenEmpty]) => ({ name, title, whenEmpty }));

export function answersPage(main) {
  document.title = "Answers · Tollgate";
  const [{ name, whenEmpty }, links] = chosen(LISTS);
  const [path, columns] = [`answers?list=${name}`, Object.values(COLUMNS)];
  main.append(
    h("div.title", h("h1", "Answers"), links),
    h("section.card", paged({ path, cursor: "before", columns, whenEmpty })),
  );
}
