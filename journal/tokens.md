# What a token grants, and when it stops

## Problem

A review of 71cff9e found four leaks under default settings: the `read` role listed unredeemed coupon codes, an
invalid token file kept revoked tokens valid, clients sent tokens in plaintext to any address, and pprof trusted a
local proxy that adds no header. Nothing here was decided by measurement; the options were compared by reasoning.

## An invalid token file

| Option | Result |
|---|---|
| Keep the previous tokens (71cff9e) | One typing error undoes every revocation in the same edit. |
| Refuse every token | One typing error stops a sale. |
| Keep a token whose hash still occurs in the text | `// checkout order HASH` and `checkout revoked HASH` stay valid, although they mean to revoke. |
| **Each line stands alone** | A typing error disables the token on that line, which the operator was changing anyway. |

A deleted or unreadable file grants nothing. That alone would turn two harmless events into outages, so:

- An editor or `cp` first removes or truncates the file. A reading that would drop a token is repeated after 100 ms.
- A process without free file descriptors cannot open the file. `stat` needs none, so the tokens stay valid while it
  shows the same file, size and modification time.

The review had missed a fifth leak. The file is read by the first caller after the interval, and concurrent callers
used the old table meanwhile. On an idle gateway that table could be hours old. Callers now wait for the reload once
the table is 2 s old. Reloading starts at 1 s, so under load only one caller waits, as before.

## Plaintext tokens

The client checks the configured addresses, which gives a clear error before any connection. That is not enough for
`GetDialOptions`, whose caller chooses the target, so those options use grpc-go's `credentials/local`, which checks the
peer of each connection. They also disable `HTTPS_PROXY`, because a proxy on loopback would pass that check.
Names other than `localhost` are not resolved: the answer could change before the next connection.

`AllowPlaintextToken` gains only a set-up without certificates, for networks that are isolated or encrypt by themselves.

## Coupon codes

`ListCoupons` needs `admin`. Returning only the redeemed coupons to a lower role was rejected, because `export coupons`
would exit 0 with an incomplete file.

The other routes were read: `Backup` already needs `admin`; orders hold only redeemed codes; outcomes, status and
traffic reports hold none; a page token cannot leave its table's key range. `ReadSnapshot` confirms a code that the
caller supplies, as placing an order does, so codes must be unguessable.
