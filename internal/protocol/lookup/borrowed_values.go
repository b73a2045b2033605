package lookup

// ValueOwner holds the memory of borrowed values.
type ValueOwner interface{ UnpinValue(value []byte) }

// borrowedValues are the values of an Arena that alias the memory of a Reader.
type borrowedValues struct {
	// MayBorrowValues lets ReadResident omit the copy of a large value. Whoever sets it must call
	// ReturnValues without blocking in between.
	MayBorrowValues bool
	owner           ValueOwner
	borrowed        []borrowedValue
}

type borrowedValue struct {
	item  *Item
	value []byte
}

// BorrowValue records that value, which is pinned in owner, may become that of item. A batch has one owner.
func (b *borrowedValues) BorrowValue(owner ValueOwner, item *Item, value []byte) {
	b.owner, b.borrowed = owner, append(b.borrowed, borrowedValue{item, value})
}

// ReturnValues unpins the borrowed values. Their items get copies if needsValues, and otherwise no value.
func (a *Arena) ReturnValues(needsValues bool) {
	for _, next := range a.borrowed {
		if item := next.item; len(item.Value) > 0 && &item.Value[0] == &next.value[0] {
			if needsValues {
				item.Value = a.CopyBytes(item.Value)
			} else {
				item.Value = nil
			}
		}
		a.owner.UnpinValue(next.value)
	}
	a.borrowedValues = borrowedValues{borrowed: a.borrowed[:0]}
}
