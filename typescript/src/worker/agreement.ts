// Hosts and edges go by the manifest, which the build has made from declared types. A class that has
// more than those show would have hooks that never run, or internal methods that anybody can call.

import { Violation } from "../errors.js";
import type { TypeDescription } from "../manifest.js";
import { DurableObject } from "../object.js";
import { YjsRoom } from "../yjs-room.js";
import { type Marks, marksOf, WHOLE_CLASS } from "./marks.js";
import type { LoadedType } from "./registry.js";

const HOOKS = Object.getOwnPropertyNames(DurableObject.prototype).filter((name) =>
  /^on[A-Z]/.test(name),
);

/** Throws unless each loaded class is what the manifest says of it. */
export function requireAgreement(loaded: ReadonlyMap<string, LoadedType>): void {
  const names = new Map<unknown, string>();
  for (const [name, { objectClass, description }] of loaded) {
    if (names.has(objectClass)) {
      throw new Violation(
        `the types '${names.get(objectClass)}' and '${name}' are one class; export it once, or make one a subclass of the other`,
      );
    }
    names.set(objectClass, name);
    const prototype = objectClass.prototype as object;
    requireName(name, prototype, description);
    requireKnownHooks(prototype, description);
    requireKnownDecorators(prototype, description);
  }
}

/** For a prototype, and for an instance, whose constructor may have assigned a hook. */
export function requireKnownHooks(object: object, type: TypeDescription): void {
  for (const hook of HOOKS) {
    if (
      !type.hooks[hook] &&
      Reflect.get(object, hook) !== Reflect.get(DurableObject.prototype, hook)
    ) {
      throw unseen(`that it has ${hook}`, hook, type);
    }
  }
  if (object instanceof YjsRoom !== (type.isYjsRoom ?? false)) {
    throw new Violation(`the declared type of ${type.className} must show whether it is a YjsRoom`);
  } else if (
    type.isYjsRoom &&
    !type.hooks.onEdit &&
    Reflect.get(object, "onEdit") !== Reflect.get(YjsRoom.prototype, "onEdit")
  ) {
    throw unseen("that it has onEdit", "onEdit", type);
  }
}

function requireName(name: string, prototype: object, type: TypeDescription): void {
  const { typeName = name } = marksOf(prototype, WHOLE_CLASS);
  if (typeName !== name) {
    throw new Violation(
      `${type.className} has @typeName("${typeName}"), but the build took it for '${name}'; export a subclass with the @typeName that you want`,
    );
  }
}

function requireKnownDecorators(prototype: object, type: TypeDescription): void {
  const chain = chainOf(prototype);
  const isInternal = (member: string) => chain.some((each) => marksOf(each, member).isInternal);
  const marksInForce = (member: string): Marks =>
    marksOf(
      chain.find(
        (each) => Object.hasOwn(each, member) || Object.keys(marksOf(each, member)).length > 0,
      ) ?? prototype,
      member,
    );

  if ([WHOLE_CLASS, ...HOOKS].some(isInternal)) {
    throw new Violation(
      `in ${type.className}, only methods can be @internal, and not a class or a hook`,
    );
  }
  for (const [name, method] of Object.entries(type.methods)) {
    if (isInternal(name) && !method.isInternal) {
      throw unseen(`that ${name} is @internal`, name, type);
    } else if ((marksInForce(name).isReadOnly ?? false) !== method.isReadOnly) {
      throw unseen(`whether ${name} is @readOnly`, name, type);
    }
  }
  const keeps = chain.map((each) => marksOf(each, WHOLE_CLASS).keepsInstance).find(Boolean);
  if (keeps?.resumesSockets !== type.keepsInstance?.resumesSockets) {
    throw new Violation(
      `the declared type of ${type.className} does not show its @keepsInstance; put that on ${type.className} itself`,
    );
  }
  if (exposureIn(marksInForce("onRequest")) !== exposureIn(type)) {
    throw unseen("which @publicPaths it has", "onRequest", type);
  }
}

function exposureIn({ publicPaths = [], publicCreates = false }: Marks): string {
  return JSON.stringify([publicPaths, publicCreates]);
}

function chainOf(prototype: object | null): object[] {
  return prototype ? [prototype, ...chainOf(Reflect.getPrototypeOf(prototype))] : [];
}

function unseen(what: string, member: string, { className }: TypeDescription): Violation {
  return new Violation(
    `the declared type of ${className} does not show ${what}; override ${member} in ${className}, with the same decorators, and call super`,
  );
}
