# One word beside an empty text is exported as silence

See [the export that took `tgt_text`](export_takes_tgt_text_beside_a_named_transcript.md).
