# Export of `tgt_text` is refused beside an author

See [the export that took `tgt_text`](export_takes_tgt_text_beside_a_named_transcript.md).
