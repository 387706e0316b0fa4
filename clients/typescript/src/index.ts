export { fromBase64 } from "./bytes.js";
export { Tenure, ObjectRef } from "./client.js";
export { TenureError, RefusedError, OutcomeUnknownError, type Problem } from "./errors.js";
export { newKey } from "./keys.js";
export type { CallOptions, ClientOptions, FetchOptions, ReadOptions } from "./options.js";
export type { Presence, SubscribeOptions, Subscription } from "./subscription.js";
