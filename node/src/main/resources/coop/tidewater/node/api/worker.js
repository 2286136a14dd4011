// Keeps the members' page on the device, so that it opens at once, and while its host is down. It does nothing else.
// It is no guard against the host: the browser takes a new version of this file from there whenever it can.
const PAGE_HASH = "sha256-DST5rIFi23HDD6veRjD2OL+E8o5g33MlgScu0Mcclvw=";
const PAGE = new URL(".", location.href).href;
const CACHE = "commons-page";

async function fetchAndKeep() {
  const response = await fetch(PAGE, { integrity: PAGE_HASH, cache: "no-store" });
  await (await caches.open(CACHE)).put(PAGE, response.clone());
  return response;
}

/** Any script of this origin can write to the cache, so a false page, served once, could otherwise stay for good. */
async function kept() {
  const response = await (await caches.open(CACHE)).match(PAGE);
  const digest = await crypto.subtle.digest("SHA-256", await response.clone().arrayBuffer());
  if (`sha256-${btoa(String.fromCharCode(...new Uint8Array(digest)))}` !== PAGE_HASH) throw new Error("it has changed");
  // The headers are not under the hash, so the cache's are not used.
  return new Response(response.body, { headers: { "content-type": "text/html; charset=utf-8" } });
}

addEventListener("install", (event) => event.waitUntil(fetchAndKeep().then(() => skipWaiting())));

addEventListener("fetch", (event) => {
  const path = event.request.url.split(/[?#]/)[0];
  if (event.request.mode !== "navigate" || (path !== PAGE && path !== `${PAGE}index.html`)) return;
  event.respondWith(
    kept()
      .catch(fetchAndKeep)
      .catch(() => fetch(event.request)),
  );
});
