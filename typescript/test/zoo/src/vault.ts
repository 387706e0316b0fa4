import { DurableObject, internal, publicPaths, readOnly } from "tenure-objects";

abstract class Safe extends DurableObject<Uint8Array> {
  @internal
  stamp({ id }: { id: string }) {
    return id;
  }
}

/** An HTTP handler, bytes, and a method that is only for other objects. */
export class Vault extends Safe {
  #file = this.cell<Uint8Array>("file");

  override stamp({ id }: { id: string }) {
    return `stamped ${id}`;
  }

  register(): string {
    return this.object(Vault, "registry").call("stamp", { id: this.randomId() });
  }

  @readOnly
  download() {
    return this.#file.get();
  }

  @publicPaths(["/open/*"], { creates: true })
  protected override async onRequest(request: Request) {
    const { pathname, searchParams } = new URL(request.url);
    if (pathname === "/file") {
      const bytes = new Uint8Array(await request.arrayBuffer());
      this.#file.set(bytes);
      this.emit(bytes);
      return new Response(null, { status: 204 });
    }
    const seen = [pathname, searchParams.get("q"), request.headers.get("x-note")];
    return Response.json(seen, {
      status: 202,
      headers: { "x-answer": "yes", "x-url": request.url },
    });
  }
}
