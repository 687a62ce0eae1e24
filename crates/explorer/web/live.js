// Keeping a page up to date. Each request waits for the last, so a slow explorer gets fewer.

const troubles = new Map();
/** Longer than a request may wait for its turn at the archive. */
const READ_TIMEOUT_MS = 8000;

/** The JSON at `/api/PATH`. An error has the explorer's own words, and its `status`. */
async function read(path) {
  const response = await request(path, { signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
  return response.json();
}

export async function request(path, options) {
  const response = await fetch(`/api/${path}`, options).catch(() => {
    throw new Error("The explorer does not answer, so this page may be out of date.");
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  const message = body.error?.message ?? `The explorer answered ${response.status}.`;
  throw Object.assign(new Error(message), { status: response.status });
}

/**
 * Calls `draw` with what is at `path`, again and again until it returns true. `missing` is told
 * while nothing is there, since the mirror may not have come to it yet. Other errors leave the
 * page as it was, under a banner, and `failed` is told.
 */
export async function follow(path, intervalMs, draw, missing, failed) {
  for (;;) {
    const reply = await read(path).catch((error) => error);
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
