export { DurableObject } from "./object.js";
export { internal, keepsInstance, publicPaths, readOnly, typeName } from "./decorators.js";
export { effect, type Effect, type EffectContext } from "./effects.js";
export { CallFailed, Rejected, SqlError } from "./errors.js";
export type {
  Cell,
  DurableLog,
  DurableMap,
  Range,
  Versioned,
  VersionedCell,
  VersionedLog,
  VersionedMap,
} from "./fields.js";
export type {
  Alarm,
  Caller,
  ClientCall,
  Connection,
  EffectResult,
  Failure,
  Presence,
  Undelivered,
} from "./hooks.js";
export type { ObjectRef } from "./refs.js";
export type { Sql, SqlRows, SqlValue } from "./sql.js";
export type { EventOf, Integer, Json } from "./types.js";
export { YjsRoom } from "./yjs-room.js";
export { eventStream, streamOf } from "./streams.js";
