// The offer of an answer's proof. The gateway gives it to its buyer, or to anyone once it is public.

import { h } from "./dom.js";
import { callGateway } from "./gateway.js";
import { follow } from "./live.js";
import { signInForm } from "./text.js";
import { harmless } from "./words.js";

/** Fills `parent` with a button that saves the proof of `answer`, if the explorer knows a gateway. */
export function proofOffer(answer, parent) {
  follow("mirror", 1000, ({ gateway }) => {
    if (gateway) offer(gateway, answer, parent);
    return true;
  });
}

function offer(gateway, answer, parent) {
  const button = h("button.note", "Save the answer's proof");
  const who = answer.is_public ? "Anyone may have it." : "Only its buyer may have it.";
  const words = ["With it, ", h("code", "tollgate verify FILE"), ` replays the answer with no judge. ${who}`];
  const trouble = h("div.stack");
  const save = async () => {
    try {
      const response = await callGateway(gateway, `answers/${answer.id}/proof`);
      const href = URL.createObjectURL(await response.blob());
      h("a", { href, download: `proof-${answer.number}.json` }).click();
      trouble.replaceChildren();
    } catch (error) {
      trouble.replaceChildren(h("p.banner.overturned", { role: "alert" }, harmless(error.message)));
      if ([401, 404].includes(error.status)) trouble.prepend(signInForm(gateway, save, "proof"));
    }
  };
  button.addEventListener("click", save);
  parent.replaceChildren(h("p.aside", button, " ", words), trouble);
}
