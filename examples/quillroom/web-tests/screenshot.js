// Makes the README's picture. Start ./tenure dev --rtt 30,80,150, and then run:
//   node screenshot.js http://127.0.0.1:7406 ../../../docs/quillroom.png
import { launchChromium, Visitor } from "./visitor.js";

const [url, path, room = "launch-plan"] = process.argv.slice(2);
const browser = await launchChromium();
const sharp = { deviceScaleFactor: 1.5 };
const ada = await Visitor.join(browser, url, { room, name: "Ada", region: "a" }, sharp);
const mina = await Visitor.join(browser, url, { room, name: "Mina", region: "c" });
const linus = await Visitor.join(browser, url, { room, name: "Linus", region: "b" });
const from = (x1, y1, x2, y2) => [
  [x1, y1],
  [x2, y2],
];
const curve = (count, pointAt) => Array.from({ length: count + 1 }, (_, i) => pointAt(i / count));

await ada.write("ink", [90, 120], "One name, one live object");
await ada.draw(
  "Pen",
  "orange",
  curve(24, (t) => [88 + 300 * t, 146 + 3 * Math.sin(t * 19)]),
);
await ada.draw("Box", "orange", from(90, 215, 240, 295));
await ada.write("orange", [143, 256], "Ada");
await mina.draw("Box", "green", from(90, 420, 240, 500));
await mina.write("green", [139, 461], "Mina");
await ada.draw("Ellipse", "violet", from(370, 290, 590, 425));
await ada.write("violet", [425, 358], "this board");
await ada.draw("Arrow", "ink", from(256, 260, 368, 316));
await mina.draw("Arrow", "ink", from(256, 456, 368, 400));
await mina.say("What if its machine dies?");
await ada.sees("#messages li", "dies");
await ada.say("Let's see. Keep drawing!");
for (let clap = 0; clap < 12; clap++) {
  await linus.page.locator("#applause").click();
}

await ada.press(`Kill ${await ada.owner()}`);
await linus.draw("Arrow", "ink", from(604, 358, 690, 358));
await linus.draw("Box", "ink", from(706, 305, 876, 411));
await linus.write("ink", [723, 343], "saved in two");
await linus.write("ink", [750, 374], "regions");
const heart = (t) => {
  const angle = 2 * Math.PI * t;
  const height = 13 * Math.cos(angle) - 5 * Math.cos(2 * angle) - 2 * Math.cos(3 * angle);
  return [720 + 56 * Math.sin(angle) ** 3, 170 - 3.4 * (height - Math.cos(4 * angle))];
};
await mina.draw("Pen", "red", curve(48, heart));
await mina.say("Not a stroke lost.");
await ada.sees("#notice", "took over");
await ada.sees("#messages li", "stroke");
await ada.press("Pen");
await mina.page.mouse.move(765, 205);
await linus.page.mouse.move(640, 470);
await ada.picture(15);
await ada.page.waitForTimeout(1_500);
await ada.page.screenshot({ path });
await browser.close();
