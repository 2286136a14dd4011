import { readdirSync, renameSync, statSync } from "node:fs";
import { join } from "node:path";
import { type Browser, type BrowserContextOptions, expect, type Locator, type Page, test } from "@playwright/test";
import axe from "axe-core";
import type { Network } from "./network.ts";

export const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true };

export async function expectUsable(page: Page): Promise<void> {
  // Firefox's scroll bar takes room.
  const width = await page.evaluate(
    () => innerWidth + document.documentElement.scrollWidth - document.documentElement.clientWidth,
  );
  expect(width).toBe(PHONE.viewport.width);
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    const { violations } = await page.evaluate<axe.AxeResults>("axe.run()");
    expect(violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`)).toEqual([]);
  }
}

/** Playwright hears nothing of a file that a page has made in Firefox. */
async function takeDownloadFrom(folder: string): Promise<string> {
  const find = () =>
    readdirSync(folder).find(
      (name) => !name.endsWith(".part") && statSync(join(folder, name), { throwIfNoEntry: false })?.size,
    );
  await expect.poll(find).toBeDefined();
  const name = find() as string;
  renameSync(join(folder, name), test.info().outputPath(name));
  return test.info().outputPath(name);
}

interface Arrival extends BrowserContextOptions {
  /** Where the page comes from. By default, the first node. */
  readonly from?: string;
  /** By default, those that the page offers. */
  readonly nodes?: string[];
  readonly key?: string;
}

/** Somebody with a browser of their own, who finds things by what they are called. */
export class Person {
  private constructor(readonly page: Page) {}

  /** With a browser that has never seen the page. */
  static async follow(browser: Browser, address: string, options: BrowserContextOptions): Promise<Person> {
    const page = await (await browser.newContext(options)).newPage();
    page.on("pageerror", (error) => expect.soft(error).toBeUndefined());
    await page.goto(address);
    return new Person(page);
  }

  static async arrive(
    browser: Browser,
    network: Network,
    { from, nodes, key, ...options }: Arrival = {},
  ): Promise<Person> {
    const person = await Person.follow(browser, from ?? String(network.urls[0]), options);
    const { page } = person;
    if (from?.startsWith("file:")) await page.getByLabel("Network id").fill(network.id);
    if (nodes) await page.getByLabel("Nodes to ask").fill(nodes.join("\n"));
    await expect(page.getByLabel("Network id")).toHaveValue(network.id);
    await person.press("Continue");
    if (key) await page.getByLabel("Choose your key file").setInputFiles(network.keyFile(key));
    await expect(key ? person.balance.getByText("credits") : page.getByText("New here?")).toBeVisible();
    return person;
  }

  get balance() {
    return this.page.getByTestId("balance");
  }

  get log() {
    return this.page.getByRole("log");
  }

  get statement() {
    return this.page.getByRole("region", { name: "Statement" }).getByRole("listitem");
  }

  get dialog() {
    return this.page.getByRole("dialog");
  }

  get mandates() {
    return this.page.getByRole("list", { name: "Mandates" }).getByRole("listitem");
  }

  get posts() {
    return this.page.getByRole("list", { name: "Posts" });
  }

  /** Opens the page again, on a device whose clock is that far ahead of the true one. */
  async returnAfter(millis: number): Promise<void> {
    await this.page.addInitScript(`Date.now = () => new Date().getTime() + ${millis}`);
    await this.page.reload();
  }

  card(name: string | RegExp) {
    return this.page.getByRole("region", { name });
  }

  unfold(summary: string): Promise<void> {
    return this.page.getByText(summary, { exact: true }).click();
  }

  link(label: string): Promise<string> {
    return this.page.getByRole("textbox", { name: label }).inputValue();
  }

  /** Takes a picture of the code on another's screen. */
  async scan(other: Person): Promise<void> {
    const buffer = await other.page.getByRole("img", { name: /QR code/ }).screenshot();
    await this.page.getByLabel("Scan a QR code").setInputFiles({ name: "photo.png", mimeType: "image/png", buffer });
  }

  /** Waits for the receipt of their one action, and puts its notice away. */
  async saved(): Promise<void> {
    await expect(this.log).toContainText(/Saved|Refused/);
    await expect(this.log).not.toContainText("Refused", { timeout: 1 });
    await this.press("Close");
  }

  /** The same for a vote that has not taken effect. */
  async counted(): Promise<void> {
    await expect(this.log).toContainText(/effect|Refused/);
    await expect(this.log).toContainText("Vote counted");
    await this.press("Close");
  }

  confirm(): Promise<void> {
    return this.dialog.locator(".answers button").first().click();
  }

  async saveKeyFile(): Promise<string> {
    const file = await this.download("Save the key file");
    await this.confirm();
    return file;
  }

  async makeKey(): Promise<void> {
    await this.press("Make my key");
    await this.saveKeyFile();
  }

  paste(link: string): Promise<void> {
    return this.submit({ "Or paste a link": link }, "Open the link");
  }

  async collect(accounts: string): Promise<void> {
    await this.unfold("Collect a monthly payment");
    await this.submit({ "From account": accounts }, "Collect");
    await this.confirm();
  }

  async submitRun(name: string, rows: string, button: string): Promise<void> {
    await expect(this.dialog).toBeHidden();
    await this.page
      .getByLabel("Its rows")
      .setInputFiles({ name: "wages.csv", mimeType: "text/csv", buffer: Buffer.from(rows) });
    await this.submit({ "The run's name": name }, button);
  }

  /** Checks that the screen is fit for a phone, and keeps a picture of it among the test's results. The README shows some parts. */
  async look(name: string, partForReadme?: Locator): Promise<void> {
    await expectUsable(this.page);
    // There Playwright would add a style, which the page's policy forbids.
    if (test.info().project.name === "firefox") return;
    await this.page.screenshot({
      path: test.info().outputPath(`${name}.png`),
      fullPage: !(await this.dialog.isVisible()),
    });
    if (!partForReadme || !process.env.PICTURES) return;
    await this.page.setViewportSize({ ...PHONE.viewport, height: 600 });
    await partForReadme.evaluate((part) => {
      const top = scrollY + part.getBoundingClientRect().top;
      scrollTo(0, top < innerHeight / 2 ? 0 : top - 16);
    });
    await this.page.screenshot({ path: `${process.env.PICTURES}/${name}.png` });
    await this.page.setViewportSize(PHONE.viewport);
  }

  press(name: string): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  open(name: string): Promise<void> {
    return this.page.getByRole("link", { name, exact: true }).click();
  }

  async submit(fields: Record<string, string>, button: string): Promise<void> {
    // Nothing can be typed behind a dialog.
    await expect(this.dialog).toBeHidden();
    for (const [label, value] of Object.entries(fields)) await this.page.getByLabel(label, { exact: true }).fill(value);
    await this.press(button);
  }

  async pay(account: string, credits: number): Promise<void> {
    await this.submit({ "To account": account, Credits: String(credits) }, "Review");
    await this.press("Pay now");
  }

  async visitSpace(number: number): Promise<void> {
    await this.open("Spaces");
    await this.submit({ "Its name or number": String(number) }, "Look");
  }

  async download(button: string | RegExp, which: "first" | "last" = "first"): Promise<string> {
    const click = () => this.page.getByRole("button", { name: button })[which]().click();
    const folder = test.info().project.use.launchOptions?.downloadsPath;
    if (folder) return click().then(() => takeDownloadFrom(folder));
    const [file] = await Promise.all([this.page.waitForEvent("download"), click()]);
    const path = test.info().outputPath(file.suggestedFilename());
    await file.saveAs(path);
    return path;
  }

  async check(receipt: string | { name: string; mimeType: string; buffer: Buffer }) {
    await this.open("Check");
    await this.page.getByLabel("Choose a receipt").setInputFiles(receipt);
    return this.page.getByTestId("finding");
  }
}
