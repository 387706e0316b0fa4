import moment from "moment";
import { DurableObject, readOnly } from "tenure-objects";

export class Booking extends DurableObject {
  #day = this.cell("day", "");

  book({ day }: { day: string }) {
    this.#day.set(moment.utc(day, "L", "de").format("YYYY-MM-DD"));
  }

  @readOnly
  day() {
    return this.#day.get();
  }
}
