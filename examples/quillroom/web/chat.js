import { byId, colorOf, html, showError } from "./dom.js";

/** Shows the history and then the events after it, and starts again if any are missed. */
export async function startChat(chat, name) {
  // Each post waits for the one before, so that they keep their order through a failover.
  let posting = Promise.resolve();
  byId("composer").onsubmit = (event) => {
    event.preventDefault();
    const post = { text: event.target.elements.text.value, author: name };
    posting = posting.then(() => chat.call("post", post)).catch(showError);
    event.target.reset();
  };

  const show = ({ text, author }) => {
    const who = html("b", { style: `color: ${colorOf(author ?? "")}` }, author ?? "Somebody");
    const list = byId("messages");
    list.append(html("li", { className: author === name ? "mine" : "" }, who, text));
    list.scrollTop = list.scrollHeight;
  };
  let generation;
  // A deletion or a restore uses up numbers that no message in the history has.
  let lastReset = 0;
  for (;;) {
    const history = await chat.read("history", { limit: 50 });
    byId("messages").replaceChildren();
    history.forEach(show);
    const subscription = chat.subscribe({
      after: Math.max(history.at(-1)?.seq ?? 0, lastReset),
      generation,
      onEvent: show,
      onReset(seq) {
        lastReset = seq;
        subscription.close();
      },
    });
    await subscription.closed;
    generation = subscription.generation;
  }
}
