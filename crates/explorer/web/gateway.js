// Calls that carry the visitor's API key. They go straight to the gateway, so the explorer never
// sees the key.

import { send } from "./live.js";

const KEY_SLOT = "tollgate-api-key";
/** How long the gateway may be silent before a page says so. */
export const SILENCE_MS = 4000;
export const SILENT = "The gateway has not answered yet. It may be busy, or stopped. Still waiting…";

/** The key that this tab has signed in with, or "". */
export const apiKey = () => sessionStorage.getItem(KEY_SLOT) ?? "";

export const keepApiKey = (key) => sessionStorage.setItem(KEY_SLOT, key.trim());

/** The response from `path` under the `gateway`'s base URL. It is a POST if it has a `body`. */
export async function callGateway(gateway, path, body, idempotencyKey) {
  // A browser refuses such a header with the same error as for a gateway that is away.
  if (/[^ -\xff]/.test(apiKey())) {
    throw new Error("The API key is wrong: it has a character such as a curly quote.");
  }
  const headers = { authorization: `Bearer ${apiKey()}`, "content-type": "application/json" };
  if (idempotencyKey) headers["idempotency-key"] = idempotencyKey;
  const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
  const away = `This browser cannot reach the gateway at ${gateway}. Is it running?`;
  return send(`${gateway.replace(/\/+$/, "")}/${path}`, { ...options, cache: "no-store" }, away);
}
