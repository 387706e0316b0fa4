export { Tenure, ObjectRef } from "./client.js";
export { TenureError, RefusedError, OutcomeUnknownError, type Problem } from "./errors.js";
export { newKey } from "./keys.js";
export type { CallOptions, ClientOptions, ReadOptions } from "./options.js";
export type { Presence, SubscribeOptions, Subscription } from "./subscription.js";
