// Happens: an effect has its steps in a helper function. A deploy adds a second effect, whose own helper has a step of the same name with another result. It is refused, as if the first step had changed its type.
// Should: "A step's name must be unique in its effect" (docs/messages.md) and no further, so the deploy is accepted. (With --control the new step has another name.)
const { check, defect, control, Cluster, THREE_NODES, SMALL, build, deploy } = require('./lib');

const FIRST = `import { DurableObject, effect, type EffectContext } from "tenure-objects";
  const getPrice = ({ step }: EffectContext) => step("fetch", () => 5);
  const price = effect("price", (_: string, context) => getPrice(context));
  export class Shop extends DurableObject { quote() { this.startEffect(price, ""); } }`;
const SECOND = `${FIRST}
  const getTitle = ({ step }: EffectContext) => step("${control ? 'load' : 'fetch'}", () => "a title");
  const title = effect("title", (_: string, context) => getTitle(context));
  export class Page extends DurableObject { look() { this.startEffect(title, ""); } }`;

check(async () => {
  const [first, second, { a }] = await Promise.all([build(FIRST), build(SECOND), Cluster.start(THREE_NODES, SMALL)]);
  if ((await deploy(a, first)).status) throw new Error('the first deploy failed');
  const { status, output } = await deploy(a, second);
  if (status) defect(output.slice(output.indexOf('tenure deploy:')));
  return 'the deploy is accepted';
});
