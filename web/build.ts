/**
 * Bundles page/ into static files among the node's resources: the page, and the worker and manifest that keep it on a device. The
 * same sources and lock file always give the same bytes. They are committed, so that building a node needs no JavaScript
 * tools; with --check, this only fails if they are out of date.
 */
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { buildSync } from "esbuild";

const TARGET = "../node/src/main/resources/coop/tidewater/node/api/";

function bundle(entry: string): string {
  const target = ["chrome111", "firefox115", "safari16.4"];
  const define = { "import.meta.resolve": "undefined" };
  const { outputFiles } = buildSync({ entryPoints: [entry], bundle: true, minify: true, write: false, target, define });
  return outputFiles.map((file) => file.text).join("");
}

const digest = (source: string) => `sha256-${createHash("sha256").update(source).digest("base64")}`;
const script = bundle("page/main.tsx");
const qr = bundle("page/qr.ts");
const sheetReader = bundle("page/sheet-reader.ts");
const style = bundle("page/style.css");
// Only these scripts and this style may run, so even markup that slipped through could do nothing.
const policy = `default-src 'none'; script-src '${digest(script)}' '${digest(qr)}' '${digest(sheetReader)}'; style-src '${digest(style)}'; worker-src 'self'; manifest-src 'self'; img-src data:; connect-src http: https:; base-uri 'none'; form-action 'none'`;

const parts: Record<string, string> = {
  policy,
  style: `<style>${style}</style>`,
  qr: `<script type="text/plain" id="qr-source">${qr}</script>`,
  sheetReader: `<script type="text/plain" id="sheetReader-source">${sheetReader}</script>`,
  script: `<script>${script}</script>`,
};
const page = readFileSync("page/index.html", "utf8").replace(/<!--(\w+)-->/g, (_, name) => parts[name] ?? "");

const manifest = readFileSync("page/manifest.json", "utf8");
const worker = readFileSync("page/worker.js", "utf8").replace("<!--hash-->", digest(page));

for (const [name, contents] of Object.entries({ "index.html": page, "worker.js": worker, "manifest.json": manifest })) {
  if (!process.argv.includes("--check")) {
    writeFileSync(TARGET + name, contents);
  } else if (readFileSync(TARGET + name, "utf8") !== contents) {
    console.error(`${TARGET}${name} is out of date. Run "npm run build" in web/, and commit it.`);
    process.exit(1);
  }
}
