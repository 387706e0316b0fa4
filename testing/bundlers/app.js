import { Tenure } from "../../clients/typescript/dist/index.js";

async function main([edges, token, room]) {
  const chat = new Tenure({ edges, token }).object("chat", room);
  await chat.call("post", { text: "heard" });
  const subscription = chat.subscribe({
    after: 0,
    onEvent({ text }) {
      console.log(text, typeof globalThis.require);
      subscription.close();
    },
  });
  await subscription.closed;
}

main(globalThis.process.argv.slice(2));
