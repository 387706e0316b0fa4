/** Any JSON value. A whole number that a `number` could not hold exactly is a `bigint`. */
export type Json =
  | null
  | boolean
  | number
  | bigint
  | string
  | readonly Json[]
  | { readonly [member: string]: Json | undefined };

/** A `number` that is refused as an argument unless it is a safe integer. */
export type Integer = number & { readonly "~integer"?: never };

/** What the objects of a class emit. */
export type EventOf<Instance> = Instance extends { readonly "~event": infer Event }
  ? Event
  : unknown;

/** The methods of an object whose type is not described. */
export type AnyMethods = Record<string, (args?: Record<string, unknown>) => any>;

export type MethodName<Methods> = {
  [Name in keyof Methods & string]: Methods[Name] extends (args: never) => unknown ? Name : never;
}[Exclude<keyof Methods & string, "~event">];

/** What follows a method's name in a call: its arguments, unless it needs none. */
export type ArgumentsOf<Method> = Method extends (args: infer Args) => unknown
  ? {} extends Args
    ? [args?: Args]
    : [args: Args]
  : never;

export type ResultOf<Method> = Method extends (args: never) => infer Value ? Awaited<Value> : never;
