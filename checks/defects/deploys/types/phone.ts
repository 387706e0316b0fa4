// The second version sends "PT2S" in place of 2000.
import { DurableObject } from "tenure-objects";

export class Phone extends DurableObject {
  talk({ times }: { times: number }) {
    for (let i = 0; i < times; i++) this.object("meter", this.name).send("charge", { time: 2000 });
  }
}
