// Finds the lists of revoked certificates, in the form that Node needs.

import type { ConnectionOptions } from "node:tls";

/** A line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER. */
const CARRIED_LIST = /^\s*Revocation list: (\S*)/gm;

/** Adds the lists that `ca` carries to those in `crl`. */
export function withRevocationLists(tls: ConnectionOptions): ConnectionOptions {
  const texts = (files: ConnectionOptions["ca"]) => [files || []].flat().map((it) => String(Buffer.from(it)));
  const lists = [
    // Node reads only the first list of a PEM file, and `ca.crl` has one for each authority.
    ...texts(tls.crl).flatMap((text) => text.split(/(?=-----BEGIN X509 CRL-----)/)),
    ...texts(tls.ca).flatMap((text) => Array.from(text.matchAll(CARRIED_LIST), ([, hex]) => pemOf(hex!))),
  ];
  // Of an authority's lists from one second, OpenSSL consults the first. A list only grows.
  return lists.length > 0 ? { ...tls, crl: lists.sort((a, b) => b.length - a.length) } : tls;
}

function pemOf(hex: string): string {
  const lines = Buffer.from(hex, "hex")
    .toString("base64")
    .replace(/.{1,64}/g, "$&\n");
  return `-----BEGIN X509 CRL-----\n${lines}-----END X509 CRL-----\n`;
}
