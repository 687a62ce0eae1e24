// A buyer's way to let anyone read an answer.

import { h } from "./dom.js";
import { callGateway } from "./gateway.js";
import { follow } from "./live.js";
import { harmless } from "./words.js";

const WARNING = "Anyone will then read its prompt and its output. That cannot be undone.";

/** Fills `parent` with a button that publishes `answer`, after a second one that confirms. */
export function publishOffer(answer, parent) {
  const [ask, confirm, cancel] = ["Publish this answer", "Yes, publish it", "Keep it private"].map(
    (words) => h("button.note", words),
  );
  const offer = (...after) => parent.replaceChildren(h("p.aside", ask), ...after);
  const publish = async (gateway) => {
    parent.replaceChildren(h("p.aside", { role: "status" }, "Publishing…"));
    try {
      await callGateway(gateway, `answers/${answer.id}/publish`, {});
    } catch (error) {
      offer(h("p.banner.overturned", { role: "alert" }, harmless(error.message)));
    }
  };
  ask.addEventListener("click", () => {
    parent.replaceChildren(h("p.banner.disputed", { role: "alert" }, WARNING), h("p", confirm, " ", cancel));
    cancel.focus();
  });
  cancel.addEventListener("click", () => {
    offer();
    ask.focus();
  });
  follow("mirror", 1000, ({ gateway }) => {
    confirm.addEventListener("click", () => publish(gateway));
    offer();
    return true;
  });
}
