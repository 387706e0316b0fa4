// Tenure, with Quillroom's counter in TypeScript. Its Node processes count towards its CPU.
import path from "node:path";
import * as tenure from "./tenure.mjs";

export { CLIENTS, WARM_UP_SECONDS, add, valueIn } from "./tenure.mjs";

const QUILLROOM = path.join(import.meta.dirname, "../../../examples/quillroom/typescript");

export const start = (servers) => tenure.start(servers, ["--app", QUILLROOM]);
