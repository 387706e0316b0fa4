export { Errand, fetchText } from "./errand.js";
export { Form } from "./form.js";
export { Lobby } from "./lobby.js";
export { Notes } from "./notes.js";
export { Rogue } from "./rogue.js";
export { Shelf } from "./shelf.js";
export { Tally } from "./tally.js";
export { Wallet } from "./wallet.js";
export { Vault } from "./vault.js";
