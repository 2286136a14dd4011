/** Showing a link as a QR code, and reading one. */
import { useSignal } from "@preact/signals";
import { formatLink, type Link, parseLink } from "../../src/index.ts";
import { library } from "../deferred.ts";
import { Card, Field, FileDrop, Form, useLoaded } from "../parts.tsx";
import { complaint } from "../words.ts";

/** A camera's whole picture takes long to search, and finds no more. */
const MAX_PICTURE_PIXELS = 1_200;

export const pageAddress = () => location.href.split(/[?#]/)[0] as string;

export function Code({ link, label }: { link: Link; label: string }) {
  const address = formatLink(pageAddress(), link);
  const svg = useLoaded(async () => library("qr").encodeQR(address, "svg", { ecc: "low", border: 4 }), [address]);
  const share = () => (navigator.share ? navigator.share({ url: address }) : navigator.clipboard.writeText(address));
  return (
    <div class="shared">
      {svg.value && (
        <img class="qr" src={`data:image/svg+xml,${encodeURIComponent(svg.value)}`} alt={`QR code: ${label}`} />
      )}
      <input readOnly aria-label={label} value={address} onFocus={({ currentTarget }) => currentTarget.select()} />
      {isSecureContext && (
        <Form button={"share" in navigator ? "Share the link" : "Copy the link"} quiet onSubmit={share} />
      )}
    </div>
  );
}

/** A link opens the page of whoever made it, and the member's key may be in another. So any link can be brought here. */
export function OpenLink({ title }: { title: string }) {
  const error = useSignal("");
  const open = (written: string) => {
    location.hash = formatLink("", parseLink(written));
  };
  const scan = (photo: File) =>
    textIn(photo)
      .then(open)
      .catch((thrown) => {
        error.value = complaint(thrown);
      });
  return (
    <Card title={title}>
      <FileDrop label="Scan a QR code" onFile={scan} isPhoto />
      {error.value && (
        <p class="bad" role="alert">
          {error.value}
        </p>
      )}
      <Form button="Open the link" quiet onSubmit={(field) => open(field("link"))}>
        <Field label="Or paste a link" name="link" />
      </Form>
    </Card>
  );
}

async function textIn(photo: File): Promise<string> {
  const picture = await createImageBitmap(photo);
  const scale = Math.min(1, MAX_PICTURE_PIXELS / Math.max(picture.width, picture.height));
  const [width, height] = [Math.round(scale * picture.width), Math.round(scale * picture.height)];
  const canvas = new OffscreenCanvas(width, height).getContext("2d") as OffscreenCanvasRenderingContext2D;
  canvas.drawImage(picture, 0, 0, width, height);
  try {
    return library("qr").decodeQR(canvas.getImageData(0, 0, width, height));
  } catch {
    throw new Error("No code could be read in that picture. Try again from closer, or paste the link.");
  }
}
