// Buy an answer through the gateway, as any OpenAI client would, and follow what becomes of it.

import { followRightText, games, standing } from "./answer.js";
import { card, h, notice, show } from "./dom.js";
import { SILENCE_MS, SILENT, apiKey, callGateway, keepApiKey } from "./gateway.js";
import { follow } from "./live.js";
import { onMirror, unstaffed } from "./mirror.js";
import { followText } from "./text.js";
import { count, harmless, status } from "./words.js";

const PURCHASE_SLOT = "tollgate-purchase";
const QUESTION = "What is the capital of France, and what is it known for?";

export function playgroundPage(main) {
  document.title = "Playground · Tollgate";
  // `tollgate up` prints a link with the key after the `#`, where no server or log sees it.
  const linked = new URLSearchParams(location.hash.slice(1)).get("key");
  if (linked) keepApiKey(linked);
  history.replaceState(null, "", location.pathname);
  // A tab that is on this page already does not load it again for such a link.
  addEventListener("hashchange", () => location.reload());

  const offer = (gateway, { rows }) => {
    const listed = rows.filter((row) => row.offer?.is_listed);
    const servers = listed.map((row) => ({ ...row.party, ...row.offer }));
    const waiting = "No server has an offer. This page opens by itself once one has.";
    show(main, servers.length === 0 && notice("No server", waiting));
    return servers.length > 0 && open(main, gateway, servers);
  };
  follow("mirror", 1000, ({ gateway }) => {
    if (gateway) follow("parties?list=servers", 1000, (list) => offer(gateway, list));
    else main.append(notice("No playground", "This explorer was started without --gateway."));
    return true;
  });
}

function open(main, gateway, servers) {
  const [form, result] = [orderForm(servers), h("div")];
  const lead =
    "Ask an honest server or a cheater. A wrong answer falls if a watcher runs it again and disputes it.";
  const warnings = h("div.stack");
  onMirror((mirror) => show(warnings, unstaffed(mirror)));
  main.append(h("div", h("div.title", h("h1", "Playground")), h("p.aside", lead)), warnings, form, result);
  const begin = async (purchase) => {
    const box = h("div.stack");
    result.replaceChildren(box);
    // A button that is disabled would lose the focus.
    form.elements.send.ariaDisabled = "true";
    if (!purchase.isOver) await buy(box, gateway, purchase);
    form.elements.send.ariaDisabled = "false";
    showOutcome(box, purchase, () => begin({ ...purchase, isOver: false, failure: null }));
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const { key, server, prompt, limit, send } = form.elements;
    if (send.ariaDisabled === "true") return;
    keepApiKey(key.value);
    const order = {
      model: servers.find((row) => row.key === server.value).model,
      provider: { only: [server.value] },
      messages: [{ role: "user", content: prompt.value }],
      max_tokens: limit.valueAsNumber,
      temperature: 0,
      stream: true,
    };
    const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
    begin({ order, idempotencyKey, payer: apiKey() });
  });
  // For a reader who reloads, or comes back from a game. Under another key it would be bought again.
  const last = JSON.parse(sessionStorage.getItem(PURCHASE_SLOT));
  if (last?.isOver || last?.payer === apiKey()) {
    fillIn(form, last.order);
    begin(last);
  }
  return true;
}

/** A purchase that is too large for the tab's storage is made all the same, but a reload forgets it. */
function keep(purchase) {
  try {
    sessionStorage.setItem(PURCHASE_SLOT, JSON.stringify(purchase));
  } catch {
    sessionStorage.removeItem(PURCHASE_SLOT);
  }
}

function fillIn(form, order) {
  const { server, prompt, limit } = form.elements;
  prompt.value = order.messages[0].content;
  limit.value = order.max_tokens;
  for (const option of server.options) option.selected = option.value === order.provider.only[0];
}

function orderForm(servers) {
  const field = (label, input) => h("label", h("span.label", label), input);
  const cheapestFirst = servers.toSorted((a, b) => a.output_price - b.output_price);
  const option = ({ key, name }) =>
    h("option", { value: key }, `${harmless(name)} (${key.slice(0, 6)})`);
  const key = h("input", {
    name: "key",
    type: "password",
    required: "",
    placeholder: "api_key in cluster.json",
  });
  key.value = apiKey();
  return h(
    "form.card.order",
    field(
      "Prompt (the seller and the watchers read it, and this explorer does if the answer falls)",
      h("textarea", { name: "prompt", rows: 3, required: "" }, QUESTION),
    ),
    field("Server", h("select", { name: "server" }, cheapestFirst.map(option))),
    field(
      "Most tokens",
      h("input", { name: "limit", type: "number", min: 1, value: 48, required: "" }),
    ),
    field("API key (it spends credits)", key),
    h("button", { name: "send" }, "Buy the answer"),
  );
}

/** Gives `purchase` as much of its `completion` as comes, and any `failure`. A repeat pays only once. */
async function buy(box, gateway, purchase) {
  keep(purchase);
  try {
    await receive(box, await ask(box, gateway, purchase), purchase);
  } catch ({ message, code, status }) {
    purchase.failure = { message, code, status };
    const id = message.match(/^answer ([0-9a-f]{64})/)?.[1];
    if (id && code === "overturned") purchase.completion ??= { id, text: "" };
  }
  // A reload breaks the connection too, and the next page must then take the purchase up.
  purchase.isOver = !purchase.failure || Boolean(purchase.failure.code);
  keep(purchase);
}

function ask(box, gateway, { order, idempotencyKey }) {
  const silence = h("p.banner.disputed", { role: "status" }, SILENT);
  const timer = setTimeout(() => box.append(silence), SILENCE_MS);
  return callGateway(gateway, "chat/completions", order, idempotencyKey).finally(() => {
    clearTimeout(timer);
    silence.remove();
  });
}

async function receive(box, response, purchase) {
  let text = "";
  for await (const chunk of chunks(response)) {
    if (chunk.error) throw Object.assign(new Error(), chunk.error);
    text += chunk.choices[0]?.delta.content ?? "";
    show(box, outputCard(text));
    purchase.completion = { id: chunk.id, text, receipt: chunk.receipt };
    if (chunk.receipt) return;
  }
  throw new Error("The connection to the gateway broke. The answer may be charged all the same.");
}

const outputCard = (text) => card("Output", null, h("p.quote", harmless(text)));

function showOutcome(box, { completion, failure, payer }, tryAgain) {
  const fate = h("div.stack");
  show(box, completion && outputCard(completion.text));
  if (failure) {
    const isLie = failure.code === "overturned";
    const words = isLie ? "The answer has been overturned, so discard its output." : failure.message;
    box.append(h("p.banner.overturned", { role: "alert" }, harmless(words)));
    const isForGood = isLie || (failure.status < 500 && failure.status !== 429);
    if (!isForGood && payer === apiKey()) {
      const again = h("button", "Try again, and pay only once");
      again.addEventListener("click", tryAgain);
      box.append(h("p", again));
    }
  }
  box.append(fate);
  if (completion) pursue(fate, completion);
}

/** They end where the connection does, even if it breaks. */
async function* chunks(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  const read = () => reader.read().catch(() => ({ done: true }));
  for (let part = await read(); !part.done; part = await read()) {
    const lines = (rest + part.value).split("\n");
    rest = lines.pop();
    for (const line of lines) if (line.startsWith("data: {")) yield JSON.parse(line.slice(6));
  }
}

function pursue(fate, completion) {
  const file = URL.createObjectURL(new Blob([JSON.stringify(completion, null, 2)]));
  const [top, right, rest] = [h("div.stack"), h("div"), h("div")];
  const verdict = h("p.unseen", { role: "status" });
  fate.append(top, verdict, right, rest);
  const unseen = completion.receipt
    ? "Waiting for the mirror to verify it."
    : "The mirror has seen no claim for it yet. Nothing is charged without one.";
  const waiting = () => show(top, h("p.banner.pending", unseen));
  const draw = (answer) => {
    const name = h("a", { href: `/answers/${answer.id}` }, `Answer #${count(answer.number)}`);
    const save = h(
      "a.aside",
      { href: file, download: `receipt-${answer.number}.json` },
      "Save the receipt",
    );
    const title = h("div.title", h("h2", name), status(answer), completion.receipt && save);
    show(top, title, standing(answer));
    show(verdict, `The answer is ${answer.status}.`);
    show(rest, games(answer));
    const runAgain = ({ transcript }) => {
      followRightText(answer, transcript, (card) => show(right, card()));
      return true;
    };
    if (answer.status === "overturned") followText(answer, runAgain, (...it) => show(right, it));
    return answer.status !== "pending" || !fate.isConnected;
  };
  follow(`answers/${completion.id}`, 400, draw, waiting);
}
