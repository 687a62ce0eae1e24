// An answer's text: from the explorer if it is public, and otherwise from the gateway, for its buyer.

import { h } from "./dom.js";
import { SILENCE_MS, SILENT, apiKey, callGateway, keepApiKey } from "./gateway.js";
import { follow } from "./live.js";
import { harmless } from "./words.js";

const EXPIRED = "Expired: the judge keeps a private text only for a time, and has dropped this one.";

/** Whether the judge has dropped its tokens. The mirror's copy of a public text stays. */
export const hasExpired = ({ is_public, text_expires_at, log_time_ms }) =>
  !is_public && text_expires_at !== null && text_expires_at.log_ms <= log_time_ms;

/**
 * Calls `onText` with the `prompt` and the `output`, each a list of pieces. A private answer has one
 * piece of each, and a `transcript`. Until then, `instead` is given what to show.
 */
export function followText(answer, onText, instead) {
  if (answer.is_public) {
    return follow(`answers/${answer.id}/text`, 1000, onText, (why) => instead(h("p.empty", why)));
  }
  if (hasExpired(answer)) return instead(h("p.empty", EXPIRED));
  follow("mirror", 1000, ({ gateway }) => {
    if (gateway) readAsBuyer(gateway, answer, onText, instead);
    else instead(h("p.empty", "Its text is private."));
    return true;
  });
}

async function readAsBuyer(gateway, answer, onText, instead) {
  const again = () => readAsBuyer(gateway, answer, onText, instead);
  if (!apiKey()) return instead(signInForm(gateway, again));
  const silence = setTimeout(() => instead(h("p.banner.disputed", { role: "status" }, SILENT)), SILENCE_MS);
  try {
    const response = await callGateway(gateway, `answers/${answer.id}/content`);
    const { prompt, text, transcript } = await response.json();
    onText({ prompt: [prompt ?? ""], output: [text ?? ""], transcript });
  } catch (error) {
    if (error.code === "answer_pruned") return instead(h("p.empty", EXPIRED));
    instead(
      signInForm(gateway, again),
      h("p.banner.overturned", { role: "alert" }, harmless(error.message)),
    );
  } finally {
    clearTimeout(silence);
  }
}

export function signInForm(gateway, onKey, subject = "text") {
  const key = h("input", { name: "key", type: "password", required: "" });
  const form = h(
    "form.card.order",
    h("p", `Its ${subject} is private. If you bought it, sign in. Your key goes only to ${gateway}.`),
    h("label", h("span.label", "API key"), key),
    h("button", "Sign in"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    keepApiKey(key.value);
    onKey();
  });
  return form;
}
