/** The page away from any node: on a plain web server, which may fail or lie. */
import { execSync } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { createServer, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { expect, type Route } from "@playwright/test";
import { type Network, test } from "./network.ts";
import { Person } from "./person.ts";
import { Relay } from "./relay.ts";

async function host(network: Network): Promise<{ server: Server; folder: string; url: string }> {
  const folder = join(network.folder, "site");
  await network.commons("page", "export", join(folder, "commons"));
  const server = createServer(({ url = "" }, response) => {
    const file = join(folder, url.endsWith("/") ? `${url}index.html` : url);
    if (!existsSync(file)) return void response.writeHead(404).end();
    response.setHeader("content-type", file.endsWith(".js") ? "text/javascript" : "text/html").end(readFileSync(file));
  }).unref();
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/commons/`;
  return { server, folder: join(folder, "commons"), url };
}

const isKept = ({ page }: Person) => page.evaluate(() => navigator.serviceWorker.ready.then(() => true));

test("with their own node and the page's host both down, a member reloads the page and pays", async ({
  browser,
  network,
}) => {
  const { server, url } = await host(network);
  const alice = await Person.arrive(browser, network, { from: url, key: "alice" });
  const bob = await Person.arrive(browser, network, { key: "bob" });
  await Promise.all([isKept(alice), isKept(bob)]);
  server.close().closeAllConnections();
  network.signal(0, "SIGKILL");
  await expect(fetch(url)).rejects.toThrow();

  await alice.page.reload();
  await alice.pay("1-95", 10);
  await expect(alice.log).toContainText("Saved: Pay 10 credits");

  // For him the dead node was the host as well.
  await bob.page.reload();
  await bob.pay("0-98", 3);
  await expect(bob.balance).toHaveText("1,007 credits");
});

test("a member who knows one node finds others, is aimed at no outsider, and pays when that one is down", async ({
  browser,
  network,
}) => {
  const impostor = await Relay.before(network.urls[1]);
  await network.commons("roster", "public-address", String(network.urls[1]), "--as", "operator1");
  await network.commons("roster", "public-address", impostor.url, "--as", "operator2");
  const alice = await Person.arrive(browser, network, { key: "alice", nodes: network.urls.slice(0, 1) });
  await expect.poll(() => alice.page.evaluate(() => JSON.stringify(localStorage))).toContain("roundTripMillis");
  await isKept(alice);
  network.signal(0, "SIGKILL");

  await alice.page.reload();
  await alice.pay("1-95", 10);
  await expect(alice.log).toContainText("Saved: Pay 10 credits");
  expect(impostor.requests).toEqual(["GET /v1/status"]);
});

test("no request from another origin needs a preflight, and a second visit fetches no roster and no statement", async ({
  browser,
  network,
}) => {
  const relay = await Relay.before(network.urls[0]);
  const alice = await Person.arrive(browser, network, {
    from: (await host(network)).url,
    nodes: [relay.url],
    key: "alice",
  });
  await alice.pay("1-95", 10);
  await expect(alice.balance).toHaveText("990 credits");
  await expect.poll(() => alice.page.evaluate(() => JSON.stringify(localStorage))).toMatch(/rows":"990 /);
  const searches = () => relay.asked.filter((kind) => kind === "lines").length;
  const searchesBefore = searches();
  await alice.page.reload();
  await expect(alice.balance).toHaveText("990 credits");
  await expect(alice.statement).toHaveCount(1);

  expect(searches()).toBe(searchesBefore);
  expect(relay.requests.filter((request) => !/^(GET|POST) /.test(request))).toEqual([]);
  expect(relay.requests.filter((request) => request.includes("rosters=0"))).toHaveLength(1);
});

test("a host's files are compared with the published hash, and a false page does not outlast its host's lie", async ({
  browser,
  network,
}) => {
  const { folder, url } = await host(network);
  const published = String(execSync("sha256sum index.html worker.js manifest.json | sha256sum", { cwd: folder })).slice(
    0,
    64,
  );
  expect(await network.commons("page", "hash")).toContain(published);
  for (const each of [url, String(network.urls[1])]) await network.commons("page", "check", each, "--hash", published);

  const alice = await Person.arrive(browser, network, { from: url, key: "alice" });
  await isKept(alice);
  await alice.page.evaluate(async (page) => (await caches.open("commons-page")).put(page, new Response("false")), url);
  await alice.page.reload();
  await expect(alice.balance).toHaveText("1,000 credits");

  writeFileSync(join(folder, "v1/nodes"), JSON.stringify({ network: "00".repeat(32), nodes: [] }));
  await expect(network.commons("page", "check", url)).rejects.toThrow(/suggests network 0000/);
  appendFileSync(join(folder, "worker.js"), " ");
  await expect(network.commons("page", "check", url)).rejects.toThrow(/NOT the published one.*\[worker.js]/);
});

test("a host's offer that comes late still fills in what the member has not", async ({ page, network }) => {
  const asked = new Promise<Route>((resolve) => page.route("**/v1/nodes", resolve));
  await page.goto(String(network.urls[0]), { waitUntil: "commit" });
  await page.getByLabel("Nodes to ask").fill("my own");
  await (await asked).continue();
  await expect(page.getByLabel("Network id")).toHaveValue(network.id);
  await expect(page.getByLabel("Nodes to ask")).toHaveValue("my own");
});
