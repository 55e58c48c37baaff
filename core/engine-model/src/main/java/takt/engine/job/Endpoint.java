package takt.engine.job;

import java.util.List;
import java.util.stream.Collectors;
import takt.base.Since;

/**
 * A job's source or sink, or all of its several sources or sinks.
 *
 * @param label for people; holds no password
 * @param pinned what its provider needs to open it; never shown
 * @param members empty unless it stands for several; see {@link #parts}
 */
public record Endpoint(String scheme, String label, String pinned, @Since(2) List<Member> members) {
  public static final Endpoint STORE = new Endpoint("store", "store", "");
  public static final Endpoint DISCARD = new Endpoint("discard", "discard", "");

  /**
   * One of several.
   *
   * @param name a source's, or that of the output that a sink takes. It is empty for the source
   *     without a name, and for the sink of all other outputs.
   */
  public record Member(String name, String scheme, String label, String pinned) {

    @Override
    public String toString() {
      return name.isEmpty() ? label : name + "=" + label;
    }
  }

  public Endpoint(String scheme, String label, String pinned) {
    this(scheme, label, pinned, List.of());
  }

  public static Endpoint of(List<Member> parts) {
    Member first = parts.get(0);
    if (parts.size() == 1 && first.name().isEmpty()) {
      return new Endpoint(first.scheme(), first.label(), first.pinned());
    }
    String label = parts.stream().map(Member::toString).collect(Collectors.joining(" "));
    return new Endpoint("several", label, "", List.copyOf(parts));
  }

  /** The name by which a member's connector knows a job, so that no two members share one. */
  public static String partName(String job, String member) {
    return member.isEmpty() ? job : job + "." + member;
  }

  /** The members, or else this one as a member without a name. */
  public List<Member> parts() {
    return members.isEmpty() ? List.of(new Member("", scheme, label, pinned)) : members;
  }

  /** Whether this is, or has, a sink that publishers fill from the commit log. */
  public boolean isOutside() {
    return !outsideParts().isEmpty();
  }

  /** The sinks that publishers fill. */
  public List<Member> outsideParts() {
    return parts().stream()
        .filter(part -> !part.label().equals(STORE.label) && !part.label().equals(DISCARD.label))
        .toList();
  }

  @Override
  public String toString() {
    return label;
  }

  public List<Member> partsOf(String itsScheme) {
    return parts().stream().filter(part -> part.scheme().equals(itsScheme)).toList();
  }
}
