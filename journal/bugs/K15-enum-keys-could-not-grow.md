# K15: an enum that was a key could not gain a constant

**How it showed.** A job summed by `enum Method { CARD, WIRE }`. An upgrade that added `CASH` was refused with "the key of state 'totals' changed", although the manual allows adding constants.

**Cause.** A key's description had to stay the same, letter for letter. Values are encoded anew when a chunk is loaded, but keys cannot be: their words are their hash, and so their key group.

**The wrong guess** was that constants at the end change no words. That holds for a lone enum. In a record an enum has as few bits as it needs, and the widest fields come first. So the
fourth constant of `record Key(String shop, Method method)` moves the bit that says that `shop` is there, and with it every key. So do the eighth and the sixteenth.

| option | why not, or why |
| --- | --- |
| allow constants at the end, while the width stays | Whether an upgrade passes would depend on powers of two. |
| give enums in keys 16 bits, or encode their names | It helps new jobs only. |
| encode the keys anew, and shuffle the state | Every entry changes its key group, so no chunk, delta or kept parcel could be used as it is. |
| **later code encodes its keys as the first did** | Nothing that is stored changes, and constants may be added anywhere and reordered, as in values. |

**Fix.** A program is compiled against the shape whose state it takes over. Where a key's own type would give other words, `KeyTypes` derives one that keeps them, and `KeptKeyCodec`
translates. Old codes stay, and new ones follow. Bits beyond the old width go to the head's free end, which old keys have as zeros. Each enum has a fixed share of it, since handing it out on
demand would move one enum's bits when another grows. That covers keyed states, windows, timers, joins, tables and the keys of a `MapState`. No batch computes differently, so it needs no semantics.

A key's codec is made before its state has a name, so such a job is defined twice. Matching by structure alone cannot tell two similar enums apart.

A replaced revision was stored without its shape. It would have replayed with the wrong codes, so it now keeps its enum keys' descriptions.

**What is still refused,** by name: a lost constant; a record key whose head has no free bits left; and new constants anywhere but at the end of an enum that orders a `Map` inside a key.

**Cost.** None while the key's own type fits, as with constants added at the end of a lone enum. Otherwise encoding a key of a string and an enum took 110 ns in place of 43, in a loop on one busy core.

**Tests.** `EnumKeysTest`, and `EnumKeyUpgradeTest` in the test kit.
