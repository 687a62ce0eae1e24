// Keeping a page up to date. Each request waits for the last, so a slow explorer gets fewer.

const troubles = new Map();
/** Longer than a request may wait for its turn at the archive. */
const READ_TIMEOUT_MS = 8000;

/** The JSON at `/api/PATH`. An error has the explorer's own words, its `status` and any `code`. */
async function read(path, options) {
  const signal = AbortSignal.timeout(READ_TIMEOUT_MS);
  const away = "The explorer does not answer, so this page may be out of date.";
  return (await send(`/api/${path}`, { signal, ...options }, away)).json();
}

/** The response from `url`, if it is a success. If nothing answers, the error says `away`. */
export async function send(url, options, away) {
  const response = await fetch(url, options).catch(() => {
    throw new Error(away);
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  const message = body.error?.message ?? `The explorer answered ${response.status}.`;
  throw Object.assign(new Error(message), { status: response.status, code: body.error?.code });
}

/**
 * Calls `draw` with what is at `path`, again and again until it returns true. `missing` is told
 * while nothing is there, since the mirror may not have come to it yet. Other errors leave the
 * page as it was, under a banner, and `failed` is told. `options` are those of `fetch`.
 */
export async function follow(path, intervalMs, draw, missing, failed, options) {
  for (;;) {
    const reply = await read(path, options).catch((error) => error);
    const isMissing = missing && reply.status === 404;
    report(path, reply instanceof Error && !isMissing && reply.message);
    if (isMissing) missing(reply.message);
    else if (reply instanceof Error) failed?.();
    if (!(reply instanceof Error) && draw(reply) === true) return;
    await new Promise((resolve) => setTimeout(resolve, isMissing ? 1000 : intervalMs));
    // A tab that nobody sees gets no frames, and so asks for nothing.
    await new Promise(requestAnimationFrame);
  }
}

/** Shows `message` in the banner until `source` reports none. */
export function report(source, message) {
  if (message) troubles.set(source, message);
  else troubles.delete(source);
  const banner = document.querySelector("#trouble");
  banner.hidden = !troubles.size;
  banner.textContent = [...troubles.values()][0] ?? "";
}
