package takt.runtime.state;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** The elements of a key's list or map, of which only one page is decoded at a time. */
final class PagedElements extends AbstractList<Object> {
  private record Page(int firstIndex, List<Supplier<Object>> elements) {}

  private final LongFunction<List<Supplier<Object>>> decode;

  /** The numbers of the pages that have elements, by the index of their first. */
  private final NavigableMap<Integer, Long> numbers = new TreeMap<>();

  private final int size;
  private volatile Page last = new Page(0, List.of());

  /** The pages' numbers are in order. */
  PagedElements(long[] pages, LongFunction<List<Supplier<Object>>> decode) {
    this.decode = decode;
    int count = 0;
    for (long number : pages) {
      numbers.put(count, number);
      count = Math.addExact(count, decode.apply(number).size());
    }
    size = count;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Object get(int index) {
    Page page = last;
    if (index < page.firstIndex || index >= page.firstIndex + page.elements.size()) {
      Map.Entry<Integer, Long> its =
          Objects.requireNonNull(numbers.floorEntry(Objects.checkIndex(index, size)));
      page = new Page(its.getKey(), decode.apply(its.getValue()));
      last = page;
    }
    return page.elements.get(index - page.firstIndex).get();
  }
}
