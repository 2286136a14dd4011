import { type Browser, type BrowserContextOptions, expect, type Page, test } from "@playwright/test";
import type { Network } from "./network.ts";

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

  static async arrive(
    browser: Browser,
    network: Network,
    { from, nodes, key, ...options }: Arrival = {},
  ): Promise<Person> {
    const page = await (await browser.newContext(options)).newPage();
    page.on("pageerror", (error) => expect.soft(error).toBeUndefined());
    const person = new Person(page);
    await page.goto(from ?? String(network.urls[0]));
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

  get posts() {
    return this.page.getByRole("list", { name: "Posts" });
  }

  press(name: string): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  open(name: string): Promise<void> {
    return this.page.getByRole("link", { name, exact: true }).click();
  }

  async submit(fields: Record<string, string>, button: string): Promise<void> {
    for (const [label, value] of Object.entries(fields)) await this.page.getByLabel(label, { exact: true }).fill(value);
    await this.press(button);
  }

  async pay(account: string, credits: number): Promise<void> {
    await this.submit({ "To account": account, Credits: String(credits) }, "Review");
    await this.press("Pay now");
  }

  async visitSpace(number: number): Promise<void> {
    await this.open("Spaces");
    await this.submit({ "Its number": String(number) }, "Look");
  }

  async download(button: string | RegExp): Promise<string> {
    const started = this.page.waitForEvent("download");
    await this.page.getByRole("button", { name: button }).first().click();
    const file = await started;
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
