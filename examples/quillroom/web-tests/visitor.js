import { execSync } from "node:child_process";
import { chromium } from "playwright-core";

/** It only decides how soon a broken test fails. */
const PATIENCE_MS = 60_000;

export function launchChromium() {
  const executablePath = execSync("command -v chromium || command -v chromium-browser");
  return chromium.launch({ executablePath: executablePath.toString().trim() });
}

/** One person, with a page of their own, who uses only the mouse and the keyboard. */
export class Visitor {
  errors = [];

  static async join(browser, url, query, pageOptions = {}) {
    const visitor = new Visitor();
    const viewport = { width: 1280, height: 720 };
    const page = (visitor.page = await browser.newPage({ viewport, ...pageOptions }));
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => visitor.errors.push(error));
    await page.goto(`${url}/?${new URLSearchParams(query)}`);
    await visitor.sees("#status", "Live");
    return visitor;
  }

  sees(selector, hasText) {
    return this.page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
  }

  press(label) {
    return this.page.getByLabel(label, { exact: true }).click();
  }

  async draw(tool, color, [start, ...rest]) {
    await this.press(tool);
    await this.press(color);
    await this.page.mouse.move(...start);
    await this.page.mouse.down();
    for (const point of rest) {
      await this.page.mouse.move(...point);
    }
    await this.page.mouse.up();
  }

  async write(color, point, text) {
    await this.draw("Text", color, [point]);
    await this.page.getByLabel("Text to add").fill(text);
    await this.page.keyboard.press("Enter");
  }

  async say(text) {
    await this.page.getByLabel("Message", { exact: true }).fill(text);
    await this.page.keyboard.press("Enter");
  }

  async owner() {
    return this.page.locator("#owner b").textContent();
  }

  /** Waits until the board shows exactly so many shapes, all of them saved, and returns it. */
  async picture(count) {
    await this.page.waitForFunction(
      (count) =>
        document.querySelectorAll("#shapes > *").length === count &&
        document.querySelector("#shapes .unsaved") === null,
      count,
    );
    return this.page.locator("#shapes").innerHTML();
  }
}
