export { Board } from "./board.js";
export { Chat } from "./chat.js";
export { Counter } from "./counter.js";
export { Register } from "./register.js";
