# A stranger follows the manual, before 0.13.0

A model did this, in the part of a network operator who had never seen Tallycast. It read the README and the pages under `docs/`, and
no source. It looked into `./dev` only to make sure that nothing would be installed. The run used a fresh clone and four cores of a busy
machine. The cluster of `up`, the exporters and the examples ran in a network namespace that had no way out.

## What was done

| step | result |
| --- | --- |
| `./dev demo` | It passed, after a build of nine minutes. |
| The README's flood | Replica 3 flagged it, and the total was exact. The page was fetched, but not seen in a browser. |
| pmacct's sFlow, 1 in 10 | The draft applied unedited. Ten times a host's limit was flagged after 0.8 s, and banned 0.1 s later. |
| softflowd's IPFIX | The draft applied unedited. Once the template had come, the same flood was flagged and banned after 2 s. |
| A ban by hand, and unbans | They did what the page says. |
| Three backups and restores | All succeeded. In the first, counts from after the backup were seen to go, and the ban and the exemption to stay. |
| SIGKILL for a witness, and then for a replica | `status` named each, and the command that it gave mended the cluster. |
| The first block of `library.md` | It built and ran. The limiters admitted 2,082 and 2,145 of 4,000. |
| CRLF and a BOM | They were accepted in both TOML files, a prefix list and the token's file. |
| UTF-16, a misspelt optional key, `[group]` | Each message named the cause. |

Deployment, policing, BGP and the tests were not tried. No fenced block that was run had a fault.

## Faults of the program

None is fixed here. Each starts from the README's cluster.

1. **A router is blind just after it is declared, although the draft has read its templates.** With an `ipfix` input on replica 0, run
   `softflowd -d -i IF -n 127.0.0.1:4739 -v 10 -t maxlife=1 -t expint=1 -t general=1 -t udp=1` on one flow of 500 pps. Then run
   `tallycast exporters draft >> local/cluster.toml` and `tallycast apply`. `status` said "whose template has not come" for 35 s. In
   another try, 5 s at ten times a host's limit raised no alert. `status` does report the blindness.
2. **`status` gives alarming advice after a restore that went well.** Run `tallycast backup b`, `tallycast restore b` and `tallycast status`.
   For 4 to 6 s it says "Refusing replica 2, which has the right key but belongs to another cluster", and advises restoring folders or
   restarting replicas. It passes by itself. This was seen in both restores that were looked at so soon.
3. **A misspelt required key is not named.** Write `border_port` in an `[[exporter]]`, and run `tallycast check`. It says that
   `border_ports` is missing, and nothing about the unknown key.
4. **Curly quotes are not named.** `name = “acme”` gives the right line, but only "could not determine value type".
5. **`status` points to a reason that it does not give.** Twice, 2 to 5 s after softflowd's template had come, it said that counts are not
   heard in time from replica 0 and that "its own status says why". No line gave a reason. How long that lasts was not measured.
6. **The list of known keys in `[detect]` has `ban_prefixes`,** which only the changelog mentions. Write `hosts_pps` there, and run `tallycast check`.

## What changed in the manual

- The README did not say that the first build is long, that the page wants a token, or where to go next.
- `concepts.md` showed 64 ingresses, where the demonstration used 8.
- `traffic.md` used *exporter* and *timeout* before it explained them, and left out the `apply` after the draft. It did not say that
  pmacct leaves detection weakened until `detect_within_ms` is 20000, or when else templates are awaited.
- `responses.md` did not explain `none` under routes, that its `printf` works only once, or that an unban cannot exempt in advance.
- `operations.md` seemed to need a deployment for a backup. It did not say that a backup replaces no file, or what follows a restore.
- `troubleshooting.md` had no section for a dead node or a refused file. It said that the causes' names are in the table of `status`,
  which showed only `full`, `weakened` or `blind`.
