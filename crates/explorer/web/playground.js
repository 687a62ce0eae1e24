// Buy an answer through the gateway, as any OpenAI client would, and follow what becomes of it.

import { followRightText, games, standing } from "./answer.js";
import { card, h, notice, show } from "./dom.js";
import { apiKey, callGateway, keepApiKey } from "./gateway.js";
import { follow } from "./live.js";
import { followText } from "./text.js";
import { count, harmless, status } from "./words.js";

const PURCHASE_SLOT = "tollgate-purchase";
/** How long the gateway may be silent before the page says so. */
const SILENCE_MS = 4000;
const QUESTION = "What is the capital of France, and what is it known for?";

export function playgroundPage(main) {
  document.title = "Playground · Tollgate";
  // `tollgate up` prints a link with the key after the `#`, where no server or log sees it.
  const linked = new URLSearchParams(location.hash.slice(1)).get("key");
  if (linked) keepApiKey(linked);
  history.replaceState(null, "", location.pathname);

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
    "Ask an honest server or a cheater. A watcher runs every answer again, and disputes a wrong one.";
  main.append(h("div", h("div.title", h("h1", "Playground")), h("p.aside", lead)), form, result);
  showLastPurchase(form, result);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const { key, server, prompt, limit, send } = form.elements;
    keepApiKey(key.value);
    const purchase = h("div.stack");
    result.replaceChildren(purchase);
    sessionStorage.removeItem(PURCHASE_SLOT);
    send.disabled = true;
    await buy(purchase, gateway, {
      model: servers.find((row) => row.key === server.value).model,
      provider: { only: [server.value] },
      messages: [{ role: "user", content: prompt.value }],
      max_tokens: limit.valueAsNumber,
      temperature: 0,
      stream: true,
    }).catch((error) =>
      purchase.append(h("p.banner.overturned", { role: "alert" }, harmless(error.message))),
    );
    send.disabled = false;
  });
  return true;
}

/** Puts back this tab's last answer, for a reader who comes back from its game. */
function showLastPurchase(form, result) {
  const { order, completion } = JSON.parse(sessionStorage.getItem(PURCHASE_SLOT)) ?? {};
  if (!order) return;
  const { server, prompt, limit } = form.elements;
  prompt.value = order.messages[0].content;
  limit.value = order.max_tokens;
  for (const option of server.options) option.selected = option.value === order.provider.only[0];
  const fate = h("div.stack");
  const output = card("Output", null, h("p.quote", harmless(completion.text)));
  result.append(h("div.stack", output, fate));
  pursue(fate, completion);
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

async function buy(purchase, gateway, order) {
  const [output, fate] = [h("p.quote"), h("div.stack")];
  const words = "The gateway has not answered yet. It may be busy, or stopped. Still waiting…";
  const silence = h("p.banner.disputed", { role: "status" }, words);
  const timer = setTimeout(() => purchase.append(silence), SILENCE_MS);
  const asking = callGateway(gateway, "chat/completions", order);
  const response = await asking.finally(() => {
    clearTimeout(timer);
    silence.remove();
  });
  purchase.append(card("Output", null, output), fate);
  let text = "";
  for await (const chunk of chunks(response)) {
    if (chunk.error) throw new Error(chunk.error.message);
    text += chunk.choices[0]?.delta.content ?? "";
    show(output, harmless(text));
    if (chunk.receipt) {
      const completion = { id: chunk.id, text, receipt: chunk.receipt };
      sessionStorage.setItem(PURCHASE_SLOT, JSON.stringify({ order, completion }));
      return pursue(fate, completion);
    }
  }
  throw new Error("The gateway hung up before it had a receipt.");
}

async function* chunks(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    const lines = (rest + part.value).split("\n");
    rest = lines.pop();
    for (const line of lines) if (line.startsWith("data: {")) yield JSON.parse(line.slice(6));
  }
}

function pursue(fate, completion) {
  const file = URL.createObjectURL(new Blob([JSON.stringify(completion, null, 2)]));
  const [top, right, rest] = [h("div.stack"), h("div"), h("div")];
  fate.append(top, right, rest);
  const waiting = () => show(top, h("p.banner.pending", "Waiting for the mirror to verify it."));
  const draw = (answer) => {
    const name = h("a", { href: `/answers/${answer.id}` }, `Answer #${count(answer.number)}`);
    const save = h(
      "a.aside",
      { href: file, download: `receipt-${answer.number}.json` },
      "Save the receipt",
    );
    show(top, h("div.title", h("h2", name), status(answer), save), standing(answer));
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
