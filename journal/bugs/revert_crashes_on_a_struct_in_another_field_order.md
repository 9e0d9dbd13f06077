# A revert crashed on a struct in another order of fields

See [the wrong shape that has the same cause](struct_in_another_field_order_returns_in_another_shape.md).
