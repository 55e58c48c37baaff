# D5: a payment got another's decision, and was never stored

**Found by** the independent test of input and output, on c9991584.

**How it showed.** A broker's answer to a gateway's claim came late. The client repeated the call at another gateway, which filled the claim's
slot, and a clock's jump had the claim forgotten. Seconds later a new payment got 200 with the row of that earlier one, and was nowhere in the topic.

**Cause.** The first gateway found none of its names tied to its claim, and took that for proof that the slot was empty. It gave the same producer id
and sequence to a later piece. The broker took that for a repeat and answered with the old offset, which the gateway believed.

**Fix.** Either of two rules prevents the false 200.

- No slot is given out twice. A withdrawn claim ends its producer id.
- An offset below a piece's floor is not believed, whether a broker's answer has it or a settlement, which a gateway of c9991584 may still write. The call
  gets 503. We did not free the name for another try: a partition that has lost records gives such an offset too, and has then stored the piece.

Requests without a key use the same sender, and so get the second rule. They never withdraw a slot.

**Cost.** Brokers remember one more producer id for each claim that loses all its names. That takes overlapping repeats with no other call in their round.

**Tests.** `AppenderTest.aRequestAfterAWithdrawnClaimIsStoredInASlotOfItsOwn` and `anOffsetBelowAPiecesFloorIsNotBelieved`, and
`ClaimsTest.aSettlementBelowItsPiecesFloorIsNotBelieved`. None needs a wrong clock.
