// Only the engine's inspector can read a `#field` from outside its class. A session within the
// process opens no port, and answers before `post` returns.

import type { Runtime, Session } from "node:inspector";
import { createRequire } from "node:module";

const BRIDGE = "__tenureBridge";
const objectGroup = "fields";

/** Objects pass through this to the inspector, and back. */
const bridge: { subject?: object; values?: unknown[] } = {};
let connection: { session: Session; bridgeId: string } | undefined;

const lowered = new WeakMap<object, Set<WeakMap<object, unknown>>>();

/** A compiler turns each `#field` of a class with decorators into a `WeakMap`. This finds those. */
export function noteLoweredFields<T>(construct: () => T): T {
  const { set } = WeakMap.prototype;
  WeakMap.prototype.set = function (this: WeakMap<object, unknown>, key: object, value: unknown) {
    const result = set.call(this, key, value);
    set.call(lowered, key, (lowered.get(key) ?? new Set()).add(this));
    return result;
  };
  try {
    return construct();
  } finally {
    WeakMap.prototype.set = set;
  }
}

/** Undefined unless the object has got such a field while an instance was constructed. */
export function loweredValuesOf(object: object): unknown[] | undefined {
  const fields = lowered.get(object);
  return fields && [...fields].map((field) => field.get(object));
}

export function privateValuesOf(object: object): unknown[] {
  const { session, bridgeId } = (connection ??= connect());
  const onBridge = (functionDeclaration: string, args: Runtime.CallArgument[]) =>
    ask<Runtime.CallFunctionOnReturnType>(session, "Runtime.callFunctionOn", {
      objectId: bridgeId,
      functionDeclaration,
      arguments: args,
      objectGroup,
    });
  bridge.subject = object;
  try {
    const { objectId } = onBridge("function () { return this.subject }", []).result;
    const { privateProperties = [] } = ask<{
      privateProperties?: { value?: Runtime.CallArgument }[];
    }>(session, "Runtime.getProperties", { objectId, ownProperties: true });
    onBridge(
      "function (...values) { this.values = values }",
      privateProperties.map(({ value = {} }) => value),
    );
    return bridge.values!;
  } finally {
    delete bridge.subject;
    delete bridge.values;
    ask(session, "Runtime.releaseObjectGroup", { objectGroup });
  }
}

function connect(): { session: Session; bridgeId: string } {
  const inspector = createRequire(process.execPath)("node:inspector") as {
    Session: typeof Session;
  };
  const session = new inspector.Session();
  session.connect();
  Reflect.set(globalThis, BRIDGE, bridge);
  const { result } = ask<Runtime.EvaluateReturnType>(session, "Runtime.evaluate", {
    expression: BRIDGE,
  });
  Reflect.deleteProperty(globalThis, BRIDGE);
  return { session, bridgeId: result.objectId! };
}

function ask<Answer>(session: Session, method: string, parameters: object): Answer {
  let outcome: [Error | null, unknown] | undefined;
  session.post(method, parameters, (error, answer) => (outcome = [error, answer]));
  if (outcome![0]) {
    throw outcome![0];
  }
  return outcome![1] as Answer;
}
